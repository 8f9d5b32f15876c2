//! The operator's commands. Each must succeed, unless it is inside [`Script::refused`].

use anyhow::{Result, bail, ensure};
use rootbook_recovery::RestoredAs;

use super::time::LONGEST;
use super::{Miss, Script, note_line};
use crate::clock::{CALM, now};
use crate::notebook::Remedies;
use crate::operator::Operator;
use crate::process::OPERATOR;

impl Script {
    #[track_caller]
    pub fn back_up(&mut self) -> Result<()> {
        self.command(async |operator| operator.back_up().await)
    }

    /// Restores from the last backup, which must bring the ledger to `batch`. It starts nobody.
    #[track_caller]
    pub fn restore(&mut self, flags: Remedies, batch: u64) -> Result<()> {
        let reached = self.command(async |operator| operator.restore(flags).await)?;
        ensure!(reached == batch, "it restored to batch {reached}");
        Ok(())
    }

    /// Meanwhile, calls to those machines are refused.
    pub fn refusing<T>(&mut self, names: &str, act: impl FnOnce(&mut Self) -> T) -> T {
        self.world.observer.lock().vacant.extend(names.split(' ').map(str::to_owned));
        let done = act(self);
        self.world.observer.lock().vacant.clear();
        done
    }

    /// A plain `restore`, while the ledger nodes that are left still run.
    #[track_caller]
    pub fn restore_on_survivors(&mut self, expected: RestoredAs) -> Result<()> {
        let way = self.command(async |operator| operator.restore_on_survivors().await)?;
        self.note_change_of_members();
        ensure!(way == expected, "it restored as {way:?}");
        Ok(())
    }

    /// Stops for good the nodes that a restore has given up.
    #[track_caller]
    pub fn scrap(&mut self, who: &str) -> Result<()> {
        for node in self.processes(who)? {
            self.command(async move |operator| {
                operator.retire(&node).await;
                Ok(())
            })?;
        }
        Ok(())
    }

    #[track_caller]
    pub fn dismiss(&mut self, who: &str) -> Result<()> {
        let names = self.hosts(who)?.into_iter().collect();
        self.command(async |operator| operator.dismiss(names).await)
    }

    /// Adds and starts a `ledger`, `relay`, `prover` or `auditor`. Gives its name.
    #[track_caller]
    pub fn add(&mut self, kind: &'static str) -> Result<String> {
        self.note_change_of_members();
        let name = self.command(async move |operator| operator.add(kind).await)?;
        self.start(&name)?;
        Ok(name)
    }

    #[track_caller]
    pub fn remove(&mut self, who: &str) -> Result<()> {
        for node in self.processes(who)? {
            self.note_change_of_members();
            self.command(async move |operator| operator.remove(&node).await)?;
        }
        Ok(())
    }

    /// A command of the operator's or the exchange's must fail, with these words in its message.
    #[track_caller]
    pub fn refused<T>(
        &mut self,
        words: &str,
        command: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<()> {
        let result = command(self);
        note_line();
        let Err(error) = result else { bail!("the command was not refused") };
        match error.downcast_ref() {
            Some(Miss::Refused(message)) if message.contains(words) => Ok(()),
            _ => Err(error),
        }
    }

    /// Runs any command in the operator's shell, where `operator.cluster` is the cluster folder.
    #[track_caller]
    pub fn command<T: Send + 'static>(
        &mut self,
        command: impl AsyncFnOnce(&mut Operator<'_>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let world = self.world.clone();
        let shell = self.processes(OPERATOR)?.remove(0);
        let errand = async move || command(&mut Operator::new(&world, &shell)?).await;
        let result = self.result_of(self.world.errands.give(OPERATOR, errand), LONGEST)?;
        result.map_err(Miss::refused)
    }

    /// It changes who is in touch with whom, so a proof server may say `stale` for a while.
    fn note_change_of_members(&self) {
        self.world.observer.lock().note_fault("chore", &[], now() + CALM);
    }
}
