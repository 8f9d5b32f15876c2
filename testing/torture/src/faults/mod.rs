//! Draws faults from the seed, in rounds. Each fault undoes itself before its round ends.

mod damage;
mod kinds;
mod links;
mod members;
mod stage;
mod store;

use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use fastrand::Rng;
use futures::future::try_join_all;
use rootbook_checker::record::{self, Event};
use rootbook_rpc::Role;
use tokio::time::{Instant, sleep, timeout};

pub use kinds::Kind;
pub use stage::Stage;

use kinds::Fault;

/// How long a round waits for the cluster to be whole, when it does.
const WHOLE_PATIENCE: Duration = Duration::from_secs(20);

pub struct Storm {
    /// Empty for no faults.
    pub kinds: Vec<Kind>,
    /// Each fault finds the cluster whole, and has it to itself.
    pub one_at_a_time: bool,
    pub length: Duration,
}

impl Storm {
    pub async fn run(&self, stage: &Stage, mut random: Rng) -> Result<()> {
        let end = Instant::now() + self.length;
        // Dealt from a shuffled deck, so that even a short run has many kinds.
        let mut deck = Vec::new();
        while !self.kinds.is_empty() && Instant::now() < end {
            // Without some calm, no batch would be saved for the next faults to lose.
            if self.one_at_a_time || random.bool() {
                let _the_faults_go_on = timeout(WHOLE_PATIENCE, whole(stage)).await;
            }
            sleep(Duration::from_millis(random.u64(200..1000))).await;
            let mut faults = Vec::new();
            let mut free = stage.nodes(|_| true);
            for _ in 0..if self.one_at_a_time { 1 } else { random.u8(1..=3) } {
                if deck.is_empty() {
                    deck.clone_from(&self.kinds);
                    random.shuffle(&mut deck);
                }
                let kind = deck[deck.len() - 1];
                if kind.takes_the_cluster() && !faults.is_empty() {
                    break;
                }
                deck.pop();
                let (victim, role) = pick_victim(stage, &mut free, &mut random);
                faults.push(strike(Fault { stage, kind, victim, random: random.fork() }, role));
                if kind.takes_the_cluster() || free.is_empty() {
                    break;
                }
            }
            try_join_all(faults).await?;
        }
        tokio::time::sleep_until(end).await;
        Ok(())
    }
}

async fn whole(stage: &Stage) {
    let (since, head) = (stage.clients.recorder.now(), stage.clients.head());
    let mut surveys = stage.clients.survey.subscribe();
    let _the_clients_outlive_this = surveys
        .wait_for(|it| {
            it.asked_at > since && it.nodes.iter().all(|node| node.is_ready_at(head + 1))
        })
        .await;
}

/// Takes a node from `free`, and says what it is.
fn pick_victim(stage: &Stage, free: &mut Vec<String>, random: &mut Rng) -> (String, &'static str) {
    let leader = stage.leader();
    let describe = |node: &String| match node {
        _ if leader.as_ref() == Some(node) => "leader",
        _ if stage.ledgers().contains(node) => "follower",
        _ if leader.is_some() && stage.ledger_of(node) == leader => "leader's worker",
        _ if stage.ledger_of(node).is_some() => "follower's worker",
        _ if stage.nodes(|role| role == Role::Prover).contains(node) => "proof server",
        _ if stage.nodes(|role| role == Role::Relay).contains(node) => "relay",
        _ => "auditor",
    };
    let roles = ["leader", "follower", "proof server", "relay", "auditor"];
    let role = roles[[0, 0, 0, 1, 1, 2, 2, 3, 4][random.usize(..9)]];
    let is_split = !stage.nodes(|role| role == Role::Worker).is_empty();
    let role = match role {
        "leader" if is_split && random.bool() => "leader's worker",
        "follower" if is_split && random.bool() => "follower's worker",
        other => other,
    };
    random.shuffle(free);
    let victim = free.swap_remove(free.iter().position(|it| describe(it) == role).unwrap_or(0));
    let role = describe(&victim);
    (victim, role)
}

async fn strike(mut fault: Fault<'_>, role: &str) -> Result<()> {
    sleep(Duration::from_millis(fault.random.u64(..700))).await;
    let recorder = &fault.stage.clients.recorder;
    let began_at = recorder.now();
    let Some(nodes) = fault.run().await? else { return Ok(()) };
    let name = fault.kind.to_possible_value().expect("no kind is hidden");
    let kind = match fault.kind.takes_the_cluster() || nodes.is_empty() {
        true => name.get_name().to_owned(),
        false => format!("{} {role}", name.get_name()),
    };
    eprintln!("{} {kind}: {}", (recorder.setup.began_ms + began_at / 1000) / 1000, nodes.join(" "));
    recorder.event(Event::Fault(record::Fault { kind, nodes, span: recorder.since(began_at) }))
}
