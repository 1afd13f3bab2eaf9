//! AES-128-GCM keys that a connection stores unexpanded.
//!
//! Expanded, a connection's four keys take over 2 KB, and on a node with many connections they are
//! out of the processor's caches at each use. Expanding 16 bytes again is faster than loading that;
//! each thread keeps its latest expansions for the next packet of a batch. See
//! `journal/compact-keys.md`.

use std::cell::RefCell;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::LocalKey;

use aes::Aes128Enc;
use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aws_lc_rs::aead::{self, AES_128_GCM, Aad, LessSafeKey, UnboundKey};
use rustls::crypto::CipherSuiteCommon;
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::crypto::cipher::{AeadKey, Iv};
use rustls::crypto::tls13::HkdfUsingHmac;
use rustls::quic::{Algorithm, HeaderProtectionKey, PacketKey, Tag};
use rustls::{Error, Tls13CipherSuite};
use zeroize::Zeroizing;

use super::TAG_LENGTH;
use super::mac::HmacSha256;
use crate::wire::LONG_HEADER_BIT;

/// rustls's TLS_AES_128_GCM_SHA256 with compact QUIC keys and a faster key schedule.
pub(crate) static AES_128_GCM_SUITE: LazyLock<Tls13CipherSuite> = LazyLock::new(|| {
    let standard = TLS13_AES_128_GCM_SHA256.tls13().expect("a TLS 1.3 suite");
    Tls13CipherSuite {
        common: CipherSuiteCommon { ..standard.common },
        hkdf_provider: &HkdfUsingHmac(&HmacSha256),
        quic: Some(&CompactAes128Gcm),
        ..*standard
    }
});

const KEY_LENGTH: usize = 16;

/// The latest expanded key, with its serial number. The entries of a larger cache would leave the
/// processor's caches, and replacing one would cost more than the expansion.
type Cache<T> = RefCell<Option<(u64, T)>>;

thread_local! {
    static SEALING_KEY: Cache<LessSafeKey> = const { RefCell::new(None) };
    static OPENING_KEY: Cache<LessSafeKey> = const { RefCell::new(None) };
    static HEADER_KEY: Cache<Aes128Enc> = const { RefCell::new(None) };
}

struct RawKey {
    serial: u64,
    bytes: Zeroizing<[u8; KEY_LENGTH]>,
}

impl RawKey {
    fn new(key: &AeadKey) -> Self {
        static NEXT_SERIAL: AtomicU64 = AtomicU64::new(0);
        Self {
            serial: NEXT_SERIAL.fetch_add(1, Ordering::Relaxed),
            bytes: Zeroizing::new(
                key.as_ref()
                    .try_into()
                    .expect("a key of `aead_key_len` bytes"),
            ),
        }
    }

    #[inline]
    fn with_expanded<T, R>(
        &self,
        cache: &'static LocalKey<Cache<T>>,
        expand: impl FnOnce(&[u8]) -> T,
        apply: impl FnOnce(&T) -> R,
    ) -> R {
        cache.with_borrow_mut(|entry| {
            entry.take_if(|(serial, _)| *serial != self.serial);
            apply(
                &entry
                    .get_or_insert_with(|| (self.serial, expand(&*self.bytes)))
                    .1,
            )
        })
    }
}

struct CompactAes128Gcm;

impl Algorithm for CompactAes128Gcm {
    fn packet_key(&self, key: AeadKey, iv: Iv) -> Box<dyn PacketKey> {
        Box::new(CompactPacketKey {
            key: RawKey::new(&key),
            iv: iv
                .as_ref()
                .iter()
                .fold(0, |value, byte| value << 8 | u128::from(*byte))
                << 32,
        })
    }

    fn header_protection_key(&self, key: AeadKey) -> Box<dyn HeaderProtectionKey> {
        Box::new(CompactHeaderKey(RawKey::new(&key)))
    }

    fn aead_key_len(&self) -> usize {
        KEY_LENGTH
    }
}

struct CompactPacketKey {
    key: RawKey,
    /// In the upper 96 bits.
    iv: u128,
}

impl CompactPacketKey {
    #[inline]
    fn with_cipher<R>(
        &self,
        cache: &'static LocalKey<Cache<LessSafeKey>>,
        path: u32,
        number: u64,
        apply: impl FnOnce(&LessSafeKey, aead::Nonce) -> R,
    ) -> R {
        // Multipath section 2.4. Unlike rustls's function, this stays in registers.
        let nonce = (self.iv ^ (u128::from(path) << 96 | u128::from(number) << 32)).to_be_bytes();
        let nonce = aead::Nonce::assume_unique_for_key(std::array::from_fn(|index| nonce[index]));
        let expand = |bytes: &[u8]| {
            LessSafeKey::new(UnboundKey::new(&AES_128_GCM, bytes).expect("a 16-byte key"))
        };
        self.key
            .with_expanded(cache, expand, |key| apply(key, nonce))
    }
}

impl PacketKey for CompactPacketKey {
    fn encrypt_in_place(
        &self,
        number: u64,
        header: &[u8],
        payload: &mut [u8],
    ) -> Result<Tag, Error> {
        self.encrypt_in_place_for_path(0, number, header, payload)
    }

    fn encrypt_in_place_for_path(
        &self,
        path: u32,
        number: u64,
        header: &[u8],
        payload: &mut [u8],
    ) -> Result<Tag, Error> {
        self.with_cipher(&SEALING_KEY, path, number, |key, nonce| {
            key.seal_in_place_separate_tag(nonce, Aad::from(header), payload)
        })
        .map(|tag| Tag::from(tag.as_ref()))
        .map_err(|_| Error::EncryptError)
    }

    fn decrypt_in_place<'a>(
        &self,
        number: u64,
        header: &[u8],
        payload: &'a mut [u8],
    ) -> Result<&'a [u8], Error> {
        self.decrypt_in_place_for_path(0, number, header, payload)
    }

    fn decrypt_in_place_for_path<'a>(
        &self,
        path: u32,
        number: u64,
        header: &[u8],
        payload: &'a mut [u8],
    ) -> Result<&'a [u8], Error> {
        let cached_serial = OPENING_KEY.with_borrow(|entry| Some(entry.as_ref()?.0));
        let result = self.with_cipher(&OPENING_KEY, path, number, |key, nonce| {
            key.open_in_place(nonce, Aad::from(header), payload)
        });
        result.map(|plaintext| &*plaintext).map_err(|_| {
            // Each failure costs one expansion and empties the cache. Otherwise its duration would
            // show which key a forged packet has selected (RFC 9001 section 9.5).
            OPENING_KEY.take();
            if cached_serial == Some(self.key.serial) {
                self.with_cipher(&OPENING_KEY, path, number, |_, _| ());
                OPENING_KEY.take();
            }
            Error::DecryptError
        })
    }

    fn tag_len(&self) -> usize {
        TAG_LENGTH
    }

    /// RFC 9001 section 6.6.
    fn confidentiality_limit(&self) -> u64 {
        1 << 23
    }

    fn integrity_limit(&self) -> u64 {
        1 << 52
    }
}

struct CompactHeaderKey(RawKey);

impl CompactHeaderKey {
    /// RFC 9001 section 5.4.1.
    #[inline]
    fn apply_mask(
        &self,
        sample: &[u8],
        first_byte: &mut u8,
        number: &mut [u8],
        is_protected: bool,
    ) -> Result<(), Error> {
        // Unlike aws-lc's header key, this one needs no allocation and no decryption schedule.
        let expand = |bytes: &[u8]| Aes128Enc::new_from_slice(bytes).expect("a 16-byte key");
        let mut mask = aes::Block::try_from(sample).map_err(|_| Error::DecryptError)?;
        self.0
            .with_expanded(&HEADER_KEY, expand, |key| key.encrypt_block(&mut mask));
        let original = *first_byte;
        *first_byte ^= mask[0]
            & if original & LONG_HEADER_BIT == 0 {
                0x1f
            } else {
                0x0f
            };
        let number_length =
            usize::from(if is_protected { *first_byte } else { original } & 0x03) + 1;
        number
            .iter_mut()
            .zip(&mask[1..=number_length])
            .for_each(|(byte, mask)| *byte ^= mask);
        Ok(())
    }
}

impl HeaderProtectionKey for CompactHeaderKey {
    fn encrypt_in_place(
        &self,
        sample: &[u8],
        first_byte: &mut u8,
        number: &mut [u8],
    ) -> Result<(), Error> {
        self.apply_mask(sample, first_byte, number, false)
    }

    fn decrypt_in_place(
        &self,
        sample: &[u8],
        first_byte: &mut u8,
        number: &mut [u8],
    ) -> Result<(), Error> {
        self.apply_mask(sample, first_byte, number, true)
    }

    fn sample_len(&self) -> usize {
        aead::quic::AES_128.sample_len()
    }
}
