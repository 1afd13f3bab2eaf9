//! Authenticated encryption of state that a client holds for a server: tokens and tickets.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use super::derive_key;

/// Nonces are random and their number is unbounded, so the cipher tolerates repeated ones.
#[derive(Debug)]
pub(crate) struct SealingKey(LessSafeKey);

impl SealingKey {
    pub(crate) fn derive(secret: &[u8; 32], label: &[u8]) -> Self {
        let key = UnboundKey::new(&AES_256_GCM_SIV, &derive_key::<32>(secret, label));
        Self(LessSafeKey::new(key.expect("an AES-256 key has 32 bytes")))
    }

    /// Gives `prefix`, `nonce`, the ciphertext and the tag. Only `context` is also authenticated.
    pub(crate) fn seal(
        &self,
        prefix: &[u8],
        nonce: [u8; NONCE_LEN],
        context: &[u8],
        plaintext: &[u8],
    ) -> Vec<u8> {
        let mut body = plaintext.to_vec();
        self.0
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::from(context),
                &mut body,
            )
            .expect("tokens and tickets are far below the cipher's length limit");
        [prefix, &nonce, &body].concat()
    }

    /// Opens the output of `seal` after its prefix.
    pub(crate) fn open(&self, context: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let (nonce, body) = sealed.split_first_chunk()?;
        let mut body = body.to_vec();
        let nonce = Nonce::assume_unique_for_key(*nonce);
        let length = self
            .0
            .open_in_place(nonce, Aad::from(context), &mut body)
            .ok()?
            .len();
        body.truncate(length);
        Some(body)
    }
}
