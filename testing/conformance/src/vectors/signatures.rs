//! The signatures on which Ed25519 libraries disagree.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rootbook_protocol::{PublicKey, Signature};
use serde_json::json;
use sha2::{Digest, Sha512};

use crate::{Case, Expected, Hex, Request};

/// A secret scalar, and the point that is shown for it, which may have a part of small order.
#[derive(Clone, Copy)]
struct Pair {
    secret: Scalar,
    shown: [u8; 32],
}

fn pair(secret: u64, torsion: usize) -> Pair {
    let secret = Scalar::from(secret);
    Pair { secret, shown: (EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[torsion]).compress().0 }
}

/// Signs the first message whose challenge `k` leaves `remainder` when divided by 8, which decides
/// whether the key's part of small order cancels.
fn sign(key: Pair, nonce: Pair, remainder: u8) -> (Vec<u8>, [u8; 64]) {
    let attempt = |message: u8| {
        let hash = Sha512::digest([&nonce.shown[..], &key.shown, &[message]].concat());
        let challenge = Scalar::from_bytes_mod_order_wide(&hash.into());
        let response = nonce.secret + challenge * key.secret;
        let signature = [nonce.shown, response.to_bytes()].concat().try_into().ok()?;
        (challenge.as_bytes()[0] % 8 == remainder).then(|| (vec![message], signature))
    };
    (0..=u8::MAX).find_map(attempt).expect("one message in eight fits")
}

/// Adds the group order to `S`, which leaves the equation true.
fn unreduce(signature: &mut [u8; 64]) {
    let mut carry = 1;
    for (byte, order_less_one) in signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += u16::from(*byte) + u16::from(order_less_one);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
}

pub fn cases() -> Vec<Case> {
    let (key, nonce) = (pair(1234, 0), pair(5678, 0));
    // The identity, with y written as p + 1.
    let mut unreduced = Pair { secret: Scalar::ZERO, shown: [0xFF; 32] };
    (unreduced.shown[0], unreduced.shown[31]) = (0xEE, 0x7F);
    let untouched: fn(&mut [u8; 64]) = |_| {};
    let rows = [
        ("plain", true, key, nonce, 0, untouched),
        (
            "a key of mixed order, true without the cofactor",
            true,
            pair(1234, 1),
            nonce,
            0,
            untouched,
        ),
        (
            "a key and R of mixed order that cancel",
            true,
            pair(1234, 1),
            pair(5678, 7),
            1,
            untouched,
        ),
        (
            "a key of mixed order, true only with the cofactor",
            false,
            pair(1234, 1),
            nonce,
            3,
            untouched,
        ),
        ("R of mixed order, true only with the cofactor", false, key, pair(5678, 1), 0, untouched),
        ("the identity as key", false, pair(0, 0), nonce, 0, untouched),
        ("a key of order 8", false, pair(0, 1), nonce, 0, untouched),
        ("the identity as R", false, key, pair(0, 0), 0, untouched),
        ("R of order 8", false, pair(1234, 1), pair(0, 7), 1, untouched),
        ("a key that is not reduced", false, unreduced, nonce, 0, untouched),
        ("R that is not reduced", false, key, unreduced, 0, untouched),
        ("S that is not reduced", false, key, nonce, 0, unreduce),
        ("a flipped bit", false, key, nonce, 0, |signature| signature[40] ^= 1),
    ];
    let case =
        |(name, is_valid, key, nonce, remainder, alter): (&str, _, Pair, _, _, fn(&mut _))| {
            let (message, mut signature) = sign(key, nonce, remainder);
            alter(&mut signature);
            let (key, signature) = (PublicKey(key.shown), Signature(signature));
            let expect = if is_valid { Expected::Ok(json!({})) } else { Expected::Refused };
            let request = Request::Signature { key, message: Hex(message), signature };
            Case::single(format!("signature: {name}"), request, expect)
        };
    rows.map(case).into()
}
