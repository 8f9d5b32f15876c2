//! What a leader receives from a submit that does not wait for its ticket.

use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_client::submit::api::{Answer, NEXT_TICKET_HEADER, TICKET_PATH, Ticket};
use rootbook_client::submit::request::{Attempt, Request};
use rootbook_client::submit::{Batch, Kind, Outcome, Reason, RowsBuilder, Submitter};
use rootbook_host::Tcp;
use rootbook_wire::{self as wire, Member, Refusal, Response, Role, Roster, Transport, reply};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

const FIRST: Ticket = Ticket { ticket: 5, term: 1, max_rows: 10, fenced_ms_ago: None, held: None };
const FORETOLD: Ticket = Ticket { ticket: 7, ..FIRST };
const REASON: Reason = Reason::Overdraft { row: 0 };

/// Rejects everything, and gives `later` tickets only once a second upload is all but complete.
struct Leader {
    later: Ticket,
    uploads_nearly_whole: watch::Sender<usize>,
    whole: Mutex<Vec<Attempt>>,
}

impl Leader {
    async fn answer(self: Arc<Self>, call: wire::Request) -> Result<Response, Refusal> {
        if call.uri() == TICKET_PATH {
            if self.whole.lock().is_empty() {
                return Ok(reply::json(&FIRST));
            }
            drop(self.uploads_nearly_whole.subscribe().wait_for(|&count| count >= 2).await);
            return Ok(reply::json(&self.later));
        }
        let mut lacking = wire::declared_bytes(&call).unwrap() as usize;
        let watch = |bytes: &[u8]| {
            let was_lacking = lacking;
            lacking -= bytes.len();
            let has_crossed = was_lacking > 1 && lacking <= 1;
            self.uploads_nearly_whole.send_modify(|count| *count += usize::from(has_crossed));
        };
        let encoded = wire::read_body_watching(call, 1000, watch).await?;
        self.whole.lock().push(Request::decode(&encoded).unwrap().attempt);
        let mut response = reply::json(&Answer::Rejected { reason: REASON });
        response.headers_mut().insert(NEXT_TICKET_HEADER, FORETOLD.ticket.into());
        Ok(response)
    }
}

/// The ticket and term of each whole request that a second submit sends, if it gets `later`.
async fn sent_by_second_submit(later: Ticket) -> Vec<(u64, u64)> {
    let member = |name: &str, role, key, address| Member {
        name: name.into(),
        role,
        key: [key; 32],
        address,
        public_url: None,
        part: None,
    };
    let transport = |name, address| {
        let members = [
            member("exchange", Role::Exchange, 1, None),
            member("ledger", Role::Ledger, 2, address),
        ];
        Transport::plain(Arc::new(Tcp), name, Roster::new(members.into()).unwrap())
    };
    let port = transport("ledger", None).with_listen_address("127.0.0.1:0").listen().await.unwrap();
    let exchange = transport("exchange", Some(format!("127.0.0.1:{}", port.port().unwrap())));
    let (uploads_nearly_whole, whole) = Default::default();
    let leader = Arc::new(Leader { later, uploads_nearly_whole, whole });
    let serving = leader.clone();
    tokio::spawn(port.serve(move |_, call| serving.clone().answer(call), CancellationToken::new()));

    let submitter = Submitter::new(exchange, Default::default());
    for id in [1, 2] {
        let batch = Batch { id, after: None, rows: RowsBuilder::new(Kind::Changes).finish() };
        assert_eq!(submitter.submit(batch).await, Outcome::Rejected(REASON));
    }
    let whole = leader.whole.lock();
    whole[1..].iter().map(|attempt| (attempt.ticket, attempt.term)).collect()
}

#[tokio::test]
async fn a_right_guess_is_uploaded_before_the_ticket_comes() {
    assert_eq!(sent_by_second_submit(FORETOLD).await, [(7, 1)]);
}

#[tokio::test]
async fn a_wrong_guess_never_arrives_whole() {
    assert_eq!(sent_by_second_submit(Ticket { ticket: 9, ..FORETOLD }).await, [(9, 1)]);
    assert_eq!(sent_by_second_submit(Ticket { term: 2, ..FORETOLD }).await, [(7, 2)]);
    let just_fenced = Ticket { fenced_ms_ago: Some(0), ..FORETOLD };
    assert_eq!(sent_by_second_submit(just_fenced).await, [(0, 1)]);
}
