//! A PKCS #11 token, and the Ed25519 keys in it. Every call here may block for ever.

use std::collections::HashMap;
use std::time::{SystemTime, UNIX_EPOCH};
use std::{env, fs};

use anyhow::{Context, Result, anyhow, bail, ensure};
use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::{Slot, TokenInfo};
use cryptoki::types::AuthPin;
use rootbook_protocol::{Digest, PublicKey, Signature};

const MODULE: &str = "ROOTBOOK_HSM_MODULE";
const LABEL: &str = "ROOTBOOK_HSM_TOKEN";
const PIN_FILE: &str = "ROOTBOOK_HSM_PIN_FILE";

/// Nothing else that a signing key signs begins like this.
pub const TRIAL: &[u8] = b"rootbook trial of the HSM\0";
/// Ed25519's object identifier, 1.3.101.112, in DER.
const ED25519: [u8; 5] = [6, 3, 0x2b, 0x65, 0x70];
/// Some tokens wrap a public key in DER's octet string, and some do not.
const OCTET_STRING_OF_32: [u8; 2] = [4, 32];
const KEY_LABEL: &[u8] = b"rootbook signing key";

#[derive(Default)]
pub struct Token {
    /// It is never unloaded, since it may have threads of its own.
    module: Option<Pkcs11>,
    /// Labels need not differ, so several tokens may be the one that is named.
    logins: Vec<Login>,
    /// By the token's serial number and the PIN's digest.
    refusals: HashMap<(String, Digest), Refusal>,
}

struct Login {
    slot: Slot,
    session: Session,
    /// The private keys that have been found.
    keys: HashMap<PublicKey, ObjectHandle>,
}

struct Pin {
    text: String,
    written: Option<SystemTime>,
}

/// How things stood when a token refused a PIN. It locks itself after a few, so that PIN is tried again
/// only on a sign that the token may have been given it.
#[derive(Clone, Copy, Debug)]
struct Refusal {
    /// The PIN's file.
    written: Option<SystemTime>,
    /// By `CKF_USER_PIN_COUNT_LOW`, which clears once anybody has logged in.
    has_failures: bool,
    is_final_try: bool,
}

impl Refusal {
    fn now(pin: &Pin, info: &TokenInfo) -> Self {
        let (has_failures, is_final_try) = (info.user_pin_count_low(), info.user_pin_final_try());
        Self { written: pin.written, has_failures, is_final_try }
    }

    fn allows_another_try(self, now: Self) -> bool {
        !now.is_final_try && (self.written != now.written || self.has_failures && !now.has_failures)
    }
}

impl Token {
    pub fn sign(&mut self, key: PublicKey, message: &[u8]) -> Result<Signature> {
        let had_session = !self.logins.is_empty();
        match self.sign_once(key, message) {
            // A session does not outlive a restart of the HSM.
            Err(_) if had_session && self.logins.is_empty() => self.sign_once(key, message),
            signed => signed,
        }
    }

    fn sign_once(&mut self, key: PublicKey, message: &[u8]) -> Result<Signature> {
        let signed = match self.logins.iter_mut().find(|it| it.keys.contains_key(&key)) {
            Some(login) => login.sign(key, message),
            None => self.on_any_token(|login| login.sign(key, message)),
        };
        if let Err(error) = &signed {
            // The lack of one key, such as one that was destroyed, must not hold up another.
            let has_other_keys = self.logins.iter().any(|it| !it.keys.is_empty());
            if error.is::<Error>() || !has_other_keys {
                self.close();
            }
        }
        signed
    }

    /// Tries each that has the label, until `job` succeeds. Otherwise it gives a failure of the HSM
    /// itself if there was one, or else the first.
    fn on_any_token<T>(&mut self, mut job: impl FnMut(&mut Login) -> Result<T>) -> Result<T> {
        let mut failures = Vec::new();
        let (slots, pin) = (self.slots(), read_pin());
        // That still wants mending while the token is away.
        let digest = pin.ok().map(|pin| Digest::of(pin.text.as_bytes()));
        let is_refused = self.refusals.keys().any(|(_, refused)| Some(*refused) == digest);
        for slot in if is_refused { slots.with_context(refused) } else { slots }? {
            match self.login(slot).and_then(&mut job) {
                Ok(done) => return Ok(done),
                Err(error) => failures.push(error),
            }
        }
        let count = failures.len();
        let failure = failures.into_iter().min_by_key(|error| !error.is::<Error>());
        let failure = failure.expect("there is at least one token");
        Err(match count {
            1 => failure,
            _ => failure.context(format!("on each of the {count} tokens with that label")),
        })
    }

    pub fn generate(&mut self) -> Result<PublicKey> {
        // A blank spare may have the label too.
        let in_use = |login: &mut Login| {
            let keys = login.session.find_objects(&of(ObjectClass::PRIVATE_KEY))?;
            keys.first().map(|_| login.slot).context("it has no key")
        };
        let slot = self.on_any_token(in_use).or_else(|_| self.on_any_token(|it| Ok(it.slot)))?;
        // A login holds for all of a process's sessions.
        let session = self.module()?.open_rw_session(slot)?;
        let id = Attribute::Id(UNIX_EPOCH.elapsed()?.as_nanos().to_be_bytes().into());
        let both = [Attribute::Token(true), Attribute::Label(KEY_LABEL.into()), id];
        let public = [
            Attribute::Private(false),
            Attribute::Verify(true),
            Attribute::EcParams(ED25519.into()),
        ];
        let private = [
            Attribute::Private(true),
            Attribute::Sign(true),
            Attribute::Sensitive(true),
            Attribute::Extractable(false),
        ];
        let [public, private] = [&public[..], &private].map(|own| [&both, own].concat());
        let made = session.generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &private);
        let (public, _) = made.context("the HSM cannot make an Ed25519 key")?;
        Ok(describe(&session, public)?.context("the HSM has made no Ed25519 key")?.0)
    }

    /// Only a module that starts afresh is sure to look for its tokens again.
    fn close(&mut self) {
        self.logins.clear();
        let _may_never_have_started = self.module.clone().map(Pkcs11::finalize);
    }

    fn module(&mut self) -> Result<Pkcs11> {
        if let Some(module) = &self.module {
            return Ok(module.clone());
        }
        let module = Pkcs11::new(variable(MODULE)?);
        let module = module.with_context(|| format!("cannot load the library in {MODULE}"))?;
        Ok(self.module.insert(module).clone())
    }

    /// Of the tokens that have the label. There is at least one.
    fn slots(&mut self) -> Result<Vec<Slot>> {
        let module = self.module()?;
        let label = variable(LABEL)?;
        match module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
            Ok(()) | Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
            Err(error) => return Err(error).context("the HSM's library does not start"),
        }
        let mut slots = module.get_slots_with_token()?;
        slots.retain(|&slot| module.get_token_info(slot).is_ok_and(|it| it.label() == label));
        ensure!(!slots.is_empty(), "the HSM has no token {label}");
        Ok(slots)
    }

    fn login(&mut self, slot: Slot) -> Result<&mut Login> {
        if self.logins.iter().all(|it| it.slot != slot) {
            let login = self.log_in(slot)?;
            self.logins.push(login);
        }
        Ok(self.logins.iter_mut().find(|it| it.slot == slot).expect("it was just seen or added"))
    }

    fn log_in(&mut self, slot: Slot) -> Result<Login> {
        let (module, pin) = (self.module()?, read_pin()?);
        let info = module.get_token_info(slot)?;
        let tried = (info.serial_number().to_owned(), Digest::of(pin.text.as_bytes()));
        let now = Refusal::now(&pin, &info);
        ensure!(self.refusals.get(&tried).is_none_or(|it| it.allows_another_try(now)), refused());
        let session = module.open_ro_session(slot)?;
        match session.login(UserType::User, Some(&AuthPin::from(pin.text.clone()))) {
            Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => {}
            Err(Error::Pkcs11(
                RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange,
                _,
            )) => {
                let after = module.get_token_info(slot).map(|info| Refusal::now(&pin, &info));
                self.refusals
                    .insert(tried, after.unwrap_or(Refusal { has_failures: false, ..now }));
                bail!(refused());
            }
            Err(error) => return Err(error).context("cannot log in to the HSM"),
        }
        self.refusals.remove(&tried);
        Ok(Login { slot, session, keys: HashMap::new() })
    }
}

fn refused() -> String {
    format!(
        "the HSM has refused the PIN: correct the file in {PIN_FILE}. If it is right by now, write it again"
    )
}

impl Login {
    fn sign(&mut self, key: PublicKey, message: &[u8]) -> Result<Signature> {
        if let Some(&private) = self.keys.get(&key) {
            return self.sign_with(private, key, message);
        }
        let mut found = Err(anyhow!("the HSM lacks the key {key}"));
        for private in self.candidates(key)? {
            found = self.sign_with(private, key, TRIAL).map(|trial| (private, trial));
            if found.is_ok() {
                break;
            }
        }
        let (private, trial) = found?;
        // Every node must write the same bytes for a header.
        ensure!(
            trial == self.sign_with(private, key, TRIAL)?,
            "the HSM adds randomness to its signatures, and RFC 8032's have none"
        );
        self.keys.insert(key, private);
        self.sign_with(private, key, message)
    }

    /// A wrong signature would be published, and halt whoever read it, so each is checked.
    fn sign_with(
        &self,
        private: ObjectHandle,
        key: PublicKey,
        message: &[u8],
    ) -> Result<Signature> {
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let signature = self.session.sign(&mechanism, private, message)?.try_into().map(Signature);
        let signature = signature.ok().filter(|it| key.verifies(message, it));
        signature.with_context(|| format!("the HSM's signature is not one of the key {key}"))
    }

    /// The private keys that have the id of that public key. PKCS #11 pairs them so, but lets pairs share an id.
    fn candidates(&self, key: PublicKey) -> Result<Vec<ObjectHandle>> {
        let mut candidates = Vec::new();
        for public in self.session.find_objects(&of(ObjectClass::PUBLIC_KEY))? {
            if let Some((_, id)) = describe(&self.session, public)?.filter(|it| it.0 == key) {
                let template = [of(ObjectClass::PRIVATE_KEY), vec![Attribute::Id(id)]].concat();
                candidates.extend(self.session.find_objects(&template)?);
            }
        }
        Ok(candidates)
    }
}

fn of(class: ObjectClass) -> Vec<Attribute> {
    vec![Attribute::Class(class), Attribute::KeyType(KeyType::EC_EDWARDS)]
}

/// A public key and its id, unless it is of another curve.
fn describe(session: &Session, public: ObjectHandle) -> Result<Option<(PublicKey, Vec<u8>)>> {
    let attributes =
        session.get_attributes(public, &[AttributeType::EcPoint, AttributeType::Id])?;
    let [Attribute::EcPoint(point), Attribute::Id(id)] = &attributes[..] else { return Ok(None) };
    Ok(match point.split_last_chunk() {
        Some((front, key)) if front.is_empty() || front == OCTET_STRING_OF_32 => {
            Some((PublicKey(*key), id.clone()))
        }
        _ => None,
    })
}

fn variable(name: &str) -> Result<String> {
    env::var(name).ok().with_context(|| format!("the signing key is in an HSM, so set {name}"))
}

/// No error quotes the variable, which may have been given the PIN itself.
fn read_pin() -> Result<Pin> {
    let file = variable(PIN_FILE)?;
    let written = fs::metadata(&file).and_then(|it| it.modified()).ok();
    let text = fs::read_to_string(file);
    let text = text.with_context(|| format!("cannot read the file that {PIN_FILE} names"))?;
    let pin = text.trim_end_matches(['\r', '\n']);
    ensure!(!pin.is_empty(), "the file that {PIN_FILE} names is empty");
    Ok(Pin { text: pin.to_owned(), written })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refused_pin_is_tried_again_only_on_a_sign_and_never_as_the_last_try() {
        let refusal =
            Refusal { written: Some(UNIX_EPOCH), has_failures: true, is_final_try: false };
        let rewritten = Refusal { written: Some(SystemTime::now()), ..refusal };
        let cleared = Refusal { has_failures: false, ..refusal };
        assert!(refusal.allows_another_try(rewritten) && refusal.allows_another_try(cleared));
        assert!(!refusal.allows_another_try(refusal) && !cleared.allows_another_try(cleared));
        assert!(!refusal.allows_another_try(Refusal { is_final_try: true, ..rewritten }));
    }
}
