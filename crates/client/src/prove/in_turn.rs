//! Going through the servers, with no wait for one that is silent or slow.

use std::ops::ControlFlow;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::ProofServer;

/// Starts each call once the one before has ended or its server has proved silent or slow, until one
/// breaks. Servers that did so lately come last.
///
/// A call to such a server goes on, since it may be the user's own link that is slow. It is given up
/// once every server has had its turn, if what another said `will_do`.
pub async fn in_turn<B, C, F>(
    mut calls: Vec<(&ProofServer, F)>,
    will_do: fn(&C) -> bool,
) -> ControlFlow<B, Vec<C>>
where
    F: Future<Output = ControlFlow<B, C>>,
{
    calls.sort_by_cached_key(|(server, _)| server.is_passed_over());
    let servers = Vec::from_iter(calls.iter().map(|(server, _)| *server));
    let mut asked = FuturesUnordered::new();
    let mut outcomes = Vec::new();
    for (place, (server, call)) in calls.into_iter().enumerate() {
        asked.push(call.map(move |ended| (place, ended)));
        let next = servers.get(place + 1).copied();
        let has_alternative = next.is_some() || outcomes.iter().any(will_do);
        let mut left = std::pin::pin!(server.until_left_for(next));
        loop {
            tokio::select! {
                biased;
                Some((ended_place, ended)) = asked.next() => {
                    outcomes.push(ended?);
                    if ended_place == place {
                        break;
                    }
                }
                () = &mut left, if has_alternative => break,
            }
        }
    }
    while !outcomes.iter().any(will_do)
        && let Some((_, ended)) = asked.next().await
    {
        outcomes.push(ended?);
    }
    ControlFlow::Continue(outcomes)
}
