//! Putting cases to an auditor that follows a feed, where the line protocol would hand it bytes.

mod command;
mod relay;

pub use command::LiveCommand;
pub use relay::Relay;

use rootbook_protocol::{Form, PublicKey};
use rootbook_rpc::{Member, Role, Roster};

pub const RELAY: &str = "relay-1";
pub const AUDITOR: &str = "auditor-1";

pub fn roster(address: &str, relay: PublicKey, auditor: PublicKey, form: Form) -> Roster {
    let member = |name: &str, role, key: PublicKey, address| Member {
        name: name.into(),
        role,
        key: key.0,
        address,
        public_url: None,
        part: None,
    };
    let role = if form == Form::Open { Role::OpenAuditor } else { Role::BlindAuditor };
    let relay = member(RELAY, Role::Relay, relay, Some(address.into()));
    Roster::new(vec![relay, member(AUDITOR, role, auditor, None)]).expect("the two members differ")
}
