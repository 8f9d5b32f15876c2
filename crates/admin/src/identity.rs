//! Who a member is, in the roster's terms and in the trust file's.

use rootbook_protocol::{Auditor, Form, PublicKey};
use rootbook_rpc::{Member, Role};

use crate::cluster::EXCHANGE;

/// The exchange stays last, which [shows a roster to be whole](crate::membership::require_whole).
pub fn add_member(members: &mut Vec<Member>, member: Member) {
    members.push(member);
    members.sort_by_key(|member| member.name == EXCHANGE);
}

pub fn dialling_member(name: &str, role: Role, key: [u8; 32]) -> Member {
    Member { name: name.to_owned(), role, key, address: None, public_url: None, part: None }
}

pub fn form_of(role: Role) -> Option<Form> {
    match role {
        Role::OpenAuditor => Some(Form::Open),
        Role::BlindAuditor => Some(Form::Blind),
        _ => None,
    }
}

pub fn role_of(form: Form) -> Role {
    match form {
        Form::Open => Role::OpenAuditor,
        Form::Blind => Role::BlindAuditor,
    }
}

pub fn trusted_auditor(member: &Member) -> Option<Auditor> {
    let (name, key) = (member.auditor_name().to_owned(), PublicKey(member.key));
    Some(Auditor { name, key, form: form_of(member.role)?, groups: Vec::new(), last_batch: None })
}
