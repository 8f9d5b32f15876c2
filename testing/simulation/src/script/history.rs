//! What the store keeps, and harm to single objects of it.

use std::time::Duration;

use anyhow::{Result, ensure};
use rootbook_rpc::StatusCode;

use super::time::LONGEST;
use super::{Miss, Script, note_line};
use crate::process::USERS;
use crate::proofs::require_let_go;
use crate::wounds::Wound;

impl Script {
    #[track_caller]
    pub fn keep_for(&mut self, seconds: u64) -> Result<()> {
        self.command(async move |operator| operator.keep_for(Duration::from_secs(seconds)).await)
    }

    /// For that many seconds, or for ever.
    #[track_caller]
    pub fn pin(&mut self, batch: u64, seconds: Option<u64>) -> Result<()> {
        self.command(async move |operator| {
            operator.pin(batch, seconds.map(Duration::from_secs)).await
        })
    }

    #[track_caller]
    pub fn unpin(&mut self, batch: u64) -> Result<()> {
        self.command(async move |operator| operator.unpin(batch).await)
    }

    #[track_caller]
    pub fn stored_at(&mut self, who: &str, batch: u64) -> Result<()> {
        self.status(who, |node| node.stored.is_some_and(|stored| stored == batch))
    }

    #[track_caller]
    pub fn floor_is(&mut self, batch: u64) -> Result<()> {
        note_line();
        let floor = self.world.chronicle().policy.floor();
        ensure!(floor == batch, Miss::Unexpected(format!("the floor is at batch {floor}")));
        Ok(())
    }

    /// No sound object's name begins with this.
    #[track_caller]
    pub fn store_lacks(&mut self, prefix: &str) -> Result<()> {
        ensure!(!self.finds(prefix), Miss::Unexpected(format!("the store has {prefix}")));
        Ok(())
    }

    #[track_caller]
    pub fn store_has(&mut self, prefix: &str) -> Result<()> {
        ensure!(self.finds(prefix), Miss::Unexpected(format!("the store lacks {prefix}")));
        Ok(())
    }

    #[track_caller]
    fn finds(&self, prefix: &str) -> bool {
        note_line();
        !self.names_in(prefix).is_empty()
    }

    pub fn names_in(&self, prefix: &str) -> Vec<String> {
        let names = self.world.store.sound_history().into_keys();
        names.filter(|name| name.starts_with(prefix)).collect()
    }

    /// Each of these feed servers may fail, but not call it gone while it is kept.
    #[track_caller]
    pub fn ask_for_delta(&mut self, who: &str, batch: u64) -> Result<()> {
        for name in self.hosts(who)? {
            let world = self.world.clone();
            let users = self.run.users.clone();
            let errand = self.world.errands.give(USERS, async move || {
                let server = users.process.cluster()?.transport()?.peer(&name);
                let answer = server.get(&format!("/v1/batches/{batch}/blind/0")).send().await;
                if answer.is_err_and(|refusal| refusal.status() == Some(StatusCode::GONE)) {
                    require_let_go(&world, &name, batch);
                }
                anyhow::Ok(())
            });
            self.result_of(errand, LONGEST)??;
        }
        Ok(())
    }

    /// The last checks of the history, now.
    #[track_caller]
    pub fn history_is_whole(&mut self) -> Result<()> {
        let users = self.run.users.clone();
        let errand = self.world.errands.give(USERS, async move || users.ask_for_history().await);
        self.result_of(errand, LONGEST)?
            .map_err(|lacking| Miss::Unexpected(format!("{lacking:#}")).into())
    }

    #[track_caller]
    pub fn wound(&mut self, name: &str, wound: Wound) -> Result<()> {
        note_line();
        let was_there =
            self.world.store.with_wounds(|wounds, place| wounds.inflict(place, name, wound));
        ensure!(was_there, "the store has no {name}");
        Ok(())
    }

    #[track_caller]
    pub fn is_mended(&mut self) -> Result<()> {
        note_line();
        let names = self.world.store.with_wounds(|wounds, place| wounds.unmended(place));
        ensure!(names.is_empty(), Miss::Unexpected(format!("{names:?} is not mended")));
        Ok(())
    }

    pub fn put_back(&mut self, name: &str) {
        self.world.store.with_wounds(|wounds, place| wounds.put_back(place, name));
    }
}
