//! Test vectors of key derivation 1, computed with the Python package `blake3`.
//! Stored data depends on them, so they must never change.

use sealdex_scheme::keys::{Keys, MasterKey, Purpose};

fn create_keys() -> Keys {
    Keys::new(&MasterKey::from_bytes(std::array::from_fn(|index| index as u8)), [7; 16])
}

#[test]
fn derived_keys_equal_the_vectors() {
    for (purpose, expected) in [
        (Purpose::DocumentHash, "8bbb0c5f6e385a740420730053a5c2118118dd6bc7f195cd037411ddbab70b1c"),
        (
            Purpose::KeywordDigest,
            "ec894e165ddc50774db2f3eea6f998fcf037c6c547cd59b2255f0588731902c8",
        ),
        (Purpose::RequestId, "a83377905ed9b07951b5dfe657bb0dbc2aa0ed68999840f302e34445417a9c34"),
        (
            Purpose::RequestFingerprint,
            "ad408ae97c4dafec81d521d189773365be935c5ea48037f5cc4a0de3d7770375",
        ),
        (Purpose::Update, "4b87f6f2c4bbc27361ef0b1b2ddeab2d6f3f315338f767319849dc2a314eedbd"),
        (Purpose::Object, "b18efa7d3f44ecb7fe7af5351661da12859e379b5ca1af47ed79e20e571fd6eb"),
        (
            Purpose::RunDescriptor,
            "c9dfcf4e923e8028d8232e8b6b892b38237c90d99e901ca0e3d08af76ffc86a4",
        ),
        (Purpose::Deletions, "6b8728a12d44f4c5d72b570265c92244158f660c10d37a258e6ec0aa97144b86"),
        (Purpose::Setting, "52544c0f0c1e0d22537ca6484dc087fa93698989ea5254e6db598476e3ce2237"),
        (Purpose::Cursor, "89d9c77dc89d921b0805a679a441c6e89ce25c1ac423d2662f9bc9d5abca7797"),
        (Purpose::Backup, "9682d829b019a6fb2cdb4c39937e2ea7ce6fea41ac4279bc1097606f8941b8a5"),
        (Purpose::Run, "dde0c596bd8e381a610ef34f7252ec6038533abb754eba16636527147c6052fa"),
    ] {
        let key = create_keys().derive_key(purpose, b"scope");
        assert_eq!(blake3::Hash::from_bytes(*key.as_bytes()).to_string(), expected, "{purpose:?}");
    }
}

#[test]
fn hashes_equal_the_vectors() {
    let keys = create_keys();
    assert_eq!(keys.hash_document_id(b"case-1").0, 0x4e1dd2ec3fed3d564ee449d5ea633ace);
    let digest = u128::from_be_bytes(keys.digest_keyword(b"client:acme").0);
    assert_eq!(digest, 0x7d109b1953c742ac5f09f042dd2e11e2);
}
