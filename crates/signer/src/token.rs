//! A PKCS #11 token, and the Ed25519 keys in it. Every call here may block for ever.

use std::collections::HashMap;
use std::time::UNIX_EPOCH;
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::Slot;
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
    login: Option<Login>,
    /// A token locks itself after a few wrong PINs, so none is tried twice.
    refused_pins: Vec<Digest>,
}

struct Login {
    slot: Slot,
    session: Session,
    /// The private keys that have been found.
    keys: HashMap<PublicKey, ObjectHandle>,
}

impl Token {
    pub fn sign(&mut self, key: PublicKey, message: &[u8]) -> Result<Signature> {
        let had_session = self.login.is_some();
        match self.sign_once(key, message) {
            // A session does not outlive a restart of the HSM.
            Err(_) if had_session && self.login.is_none() => self.sign_once(key, message),
            signed => signed,
        }
    }

    fn sign_once(&mut self, key: PublicKey, message: &[u8]) -> Result<Signature> {
        let signed = self.login().and_then(|login| login.sign(key, message));
        if let Err(error) = &signed {
            // The lack of one key, such as one that was destroyed, must not hold up another.
            let has_other_keys = self.login.as_ref().is_some_and(|it| !it.keys.is_empty());
            if error.is::<Error>() || !has_other_keys {
                self.close();
            }
        }
        signed
    }

    pub fn generate(&mut self) -> Result<PublicKey> {
        let slot = self.login()?.slot;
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
        self.login = None;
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

    fn login(&mut self) -> Result<&mut Login> {
        let login = self.login.take().map_or_else(|| self.log_in(), Ok)?;
        Ok(self.login.insert(login))
    }

    fn log_in(&mut self) -> Result<Login> {
        let module = self.module()?;
        let label = variable(LABEL)?;
        let pin = read_pin()?;
        let digest = Digest::of(pin.as_bytes());
        let refusal = || format!("the HSM has refused the PIN: correct the file in {PIN_FILE}");
        ensure!(!self.refused_pins.contains(&digest), refusal());
        match module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
            Ok(()) | Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
            Err(error) => return Err(error).context("the HSM's library does not start"),
        }
        let mut slots = module.get_slots_with_token()?;
        slots.retain(|&slot| module.get_token_info(slot).is_ok_and(|it| it.label() == label));
        let &slot = slots.first().with_context(|| format!("the HSM has no token {label}"))?;
        let session = module.open_ro_session(slot)?;
        match session.login(UserType::User, Some(&AuthPin::from(pin))) {
            Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => {}
            Err(Error::Pkcs11(
                RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange,
                _,
            )) => {
                self.refused_pins.push(digest);
                bail!(refusal());
            }
            Err(error) => return Err(error).context("cannot log in to the HSM"),
        }
        Ok(Login { slot, session, keys: HashMap::new() })
    }
}

impl Login {
    fn sign(&mut self, key: PublicKey, message: &[u8]) -> Result<Signature> {
        if let Some(&private) = self.keys.get(&key) {
            return self.sign_with(private, key, message);
        }
        let private = self.find(key)?.with_context(|| format!("the HSM lacks the key {key}"))?;
        // Every node must write the same bytes for a header.
        ensure!(
            self.sign_with(private, key, TRIAL)? == self.sign_with(private, key, TRIAL)?,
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

    /// The private key that has the id of that public key, as PKCS #11 pairs them.
    fn find(&self, key: PublicKey) -> Result<Option<ObjectHandle>> {
        let of = |class| vec![Attribute::Class(class), Attribute::KeyType(KeyType::EC_EDWARDS)];
        for public in self.session.find_objects(&of(ObjectClass::PUBLIC_KEY))? {
            if let Some((_, id)) = describe(&self.session, public)?.filter(|it| it.0 == key) {
                let template = [of(ObjectClass::PRIVATE_KEY), vec![Attribute::Id(id)]].concat();
                return Ok(self.session.find_objects(&template)?.pop());
            }
        }
        Ok(None)
    }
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
fn read_pin() -> Result<String> {
    let text = fs::read_to_string(variable(PIN_FILE)?);
    let text = text.with_context(|| format!("cannot read the file that {PIN_FILE} names"))?;
    let pin = text.trim_end_matches(['\r', '\n']);
    ensure!(!pin.is_empty(), "the file that {PIN_FILE} names is empty");
    Ok(pin.to_owned())
}
