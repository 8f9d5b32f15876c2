//! Which broker leads each partition, from what each broker has last said.

use std::collections::{BTreeMap, BTreeSet};

use krafka::__private::protocol::MetadataResponse;
use krafka::error::{ErrorCode, KrafkaError};

use super::trouble::refusal;
use crate::cutting::TopicId;

#[derive(Clone, Debug, Default)]
pub(crate) struct Layout {
    pub id: TopicId,
    /// By partition.
    pub leaders: Vec<Leader>,
    /// The addresses of the brokers that have any partition.
    pub replicas: BTreeSet<String>,
}

/// Of two, the greater is the newer.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Leader {
    pub epoch: i32,
    pub address: Option<String>,
}

impl Layout {
    pub(super) fn of(answer: MetadataResponse) -> Result<Self, KrafkaError> {
        let address = |node: i32| {
            let broker = answer.brokers.iter().find(|broker| broker.node_id == node)?;
            Some(match broker.host.contains(':') {
                true => format!("[{}]:{}", broker.host, broker.port),
                false => format!("{}:{}", broker.host, broker.port),
            })
        };
        // One that is starting knows no broker, and so no topic either.
        let topic = answer.topics.first().filter(|_| !answer.brokers.is_empty());
        let topic = topic.ok_or_else(|| refusal(ErrorCode::BrokerNotAvailable))?;
        if topic.error_code != ErrorCode::None {
            return Err(refusal(topic.error_code));
        }
        let mut layout = Self { id: topic.topic_id.unwrap_or_default(), ..Self::default() };
        layout.leaders.resize_with(topic.partitions.len(), Leader::default);
        for partition in &topic.partitions {
            layout.replicas.extend(partition.replica_nodes.iter().copied().filter_map(address));
            if let Some(leader) = layout.leaders.get_mut(partition.partition_index as usize) {
                *leader =
                    Leader { epoch: partition.leader_epoch, address: address(partition.leader_id) };
            }
        }
        match layout.leaders.is_empty() {
            true => Err(refusal(ErrorCode::LeaderNotAvailable)),
            false => Ok(layout),
        }
    }
}

/// By the address of the broker that told each.
#[derive(Default)]
pub(super) struct Layouts(BTreeMap<String, Layout>);

impl Layouts {
    /// Gives the newest of all. A leader that is cut off from its controller goes on answering, with a
    /// log that looks quiet, and only the other brokers tell that it was replaced.
    pub fn learn(&mut self, address: &str, told: Layout) -> Layout {
        self.0.retain(|_, layout| layout.id == told.id);
        let mut newest = told.clone();
        self.0.insert(address.to_owned(), told);
        for (partition, leader) in self.0.values().flat_map(|it| it.leaders.iter().enumerate()) {
            match newest.leaders.get_mut(partition) {
                Some(known) if *known >= *leader => {}
                Some(known) => *known = leader.clone(),
                None => newest.leaders.push(leader.clone()),
            }
        }
        newest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn led_by(id: u8, leaders: &[(i32, &str)]) -> Layout {
        let leader = |&(epoch, at): &(i32, &str)| Leader { epoch, address: Some(at.into()) };
        Layout { id: [id; 16], leaders: leaders.iter().map(leader).collect(), ..Layout::default() }
    }

    /// The connector took its answer for a topic that is not there, and exited.
    #[test]
    fn a_broker_that_knows_no_broker_yet_says_nothing_of_the_topic() {
        // No throttle, brokers or cluster id, a controller, and the topic `t` with error 3.
        let bytes =
            [&[0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 2, 0, 3, 2, b't'][..], &[0; 17], &[1], &[0; 6]];
        let answer = MetadataResponse::decode_v11(&mut &bytes.concat()[..]).unwrap();
        assert_eq!(answer.topics[0].error_code, ErrorCode::UnknownTopicOrPartition);
        let error = Layout::of(answer).unwrap_err();
        assert!(matches!(error, KrafkaError::Broker { code: ErrorCode::BrokerNotAvailable, .. }));
    }

    #[test]
    fn a_leader_that_was_replaced_is_not_believed_until_the_topic_is_another() {
        let mut layouts = Layouts::default();
        let (stale, new) = (led_by(1, &[(4, "a")]), led_by(1, &[(5, "b"), (0, "b")]));
        layouts.learn("b", new.clone());
        assert_eq!(layouts.learn("a", stale).leaders, new.leaders);
        let anew = led_by(2, &[(0, "a")]);
        assert_eq!(layouts.learn("a", anew.clone()).leaders, anew.leaders);
    }
}
