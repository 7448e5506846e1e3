//! Pins the encoding of every variant of every message, command and state.
//!
//! The encodings are positional, so a reordered or inserted field still compiles, and processes of
//! two releases would misread each other. `SEALDEX_UPDATE_GOLDEN=1` rewrites the file of the latest
//! version, which is allowed only until that version is released.

use std::any::type_name;
use std::path::Path;

use postcard::de_flavors::Flavor;
use sealdex_protocol::catalog::FileId;
use sealdex_protocol::chain::{ChainHead, Digest, HashedProposal, LogState};
use sealdex_protocol::codec;
use sealdex_protocol::command::{Command, MembershipCommand, Rejection, RepairCommand, Task};
use sealdex_protocol::ids::RequestId;
use sealdex_protocol::job::{JobCommand, JobLifetime, JobOutcome};
use sealdex_protocol::membership::{MemberState, MembershipError};
use sealdex_protocol::message::{Changes, Request, Response, ServerError};
use sealdex_protocol::proposal::{Authenticator, Origin, Proposal, SettingVersion};
use sealdex_protocol::recovery::RecoveryWait;
use sealdex_protocol::storage_message::{ChunkSource, StorageRequest, StorageResponse};
use sealdex_protocol::version::Version;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// An endless input: `prefix`, then 1 for every number, length and option, and `a` for every string.
struct SampleInput<'a> {
    prefix: &'a [u8],
    read_count: usize,
}

impl<'a> Flavor<'a> for SampleInput<'a> {
    type Remainder = usize;
    type Source = ();

    fn pop(&mut self) -> postcard::Result<u8> {
        self.read_count += 1;
        Ok(self.prefix.get(self.read_count - 1).copied().unwrap_or(1))
    }

    fn try_take_n(&mut self, length: usize) -> postcard::Result<&'a [u8]> {
        Ok(&b"aaaaaaaa"[..length])
    }

    fn finalize(self) -> postcard::Result<usize> {
        Ok(self.read_count)
    }
}

/// Returns `None` if the first byte of `prefix` is no variant of `T`.
fn decode_sample<T: DeserializeOwned>(prefix: &[u8]) -> Option<T> {
    let mut decoder = postcard::Deserializer::from_flavor(SampleInput { prefix, read_count: 0 });
    let sample = T::deserialize(&mut decoder);
    let read_count = decoder.finalize().unwrap();
    assert!(sample.is_ok() || read_count == 1, "{} has no sample {prefix:?}", type_name::<T>());
    sample.ok()
}

/// Returns the line of `sample`: the length and a hash of its bytes, and its fields by name.
fn format_sample<T: Serialize + DeserializeOwned>(name: &str, sample: &T) -> String {
    let bytes = codec::encode(sample);
    assert_eq!(codec::encode(&codec::decode::<T>(&bytes).unwrap()), bytes, "{name}");
    let fields = [32, 16].iter().fold(ron::to_string(sample).unwrap(), |fields, &length| {
        fields.replace(&format!("({})", vec!["1"; length].join(",")), &format!("[1;{length}]"))
    });
    format!("{name} {} {} {fields}\n", bytes.len(), &blake3::hash(&bytes).to_hex()[..16])
}

fn format_variants<T: Serialize + DeserializeOwned>() -> String {
    let name = type_name::<T>().rsplit("::").next().unwrap();
    let samples = (0..).map_while(|index| Some((index, decode_sample::<T>(&[index])?)));
    samples.map(|(index, sample)| format_sample(&format!("{name}.{index}"), &sample)).collect()
}

/// Has each combination of fences, because version 9 encodes those differently.
fn format_proposals(version: Version) -> String {
    let seen = ChainHead { index: 5, digest: Digest([1; 32]) };
    let (fence, cancellation_id) = (Some(RequestId([6; 16])), Some(RequestId([7; 16])));
    let fences = [(None, None), (fence, None), (fence, cancellation_id)];
    let lines = fences.into_iter().enumerate().map(|(index, (fence, cancellation_id))| {
        let hashed = HashedProposal::new(Proposal {
            version,
            required_setting: Some(SettingVersion { name: "a".into(), version: 8 }),
            fence,
            cancellation_id,
            job: decode_sample(&[]).filter(|_| version >= Version::V10),
            contents: decode_sample(&[]).filter(|_| version >= Version::V10),
            origin: Origin::Gateway(Authenticator { author: 4, seen, tag: Digest([1; 32]) }),
            ..Proposal::with_request_id(Command::Noop, 2, RequestId([1; 16]), 3)
        });
        let name = format!("Proposal.v{version}.{index}");
        let digest = hex::encode(hashed.extend_chain(seen).digest.0);
        format!("{}{name}.digest {digest}\n", format_sample(&name, &hashed))
    });
    lines.collect()
}

fn format_all_types() -> String {
    let versioned_prefix = codec::encode(&(u64::MAX - 3, Version::V10));
    [
        format_variants::<Request>(),
        format_variants::<Response>(),
        format_variants::<Changes>(),
        format_variants::<ServerError>(),
        format_variants::<StorageRequest>(),
        format_variants::<StorageResponse>(),
        format_variants::<ChunkSource>(),
        format_variants::<Command>(),
        format_variants::<MembershipCommand>(),
        format_variants::<RepairCommand>(),
        format_variants::<Task>(),
        format_variants::<Rejection>(),
        format_variants::<MembershipError>(),
        format_variants::<MemberState>(),
        format_variants::<FileId>(),
        format_variants::<JobCommand>(),
        format_variants::<JobLifetime>(),
        format_variants::<JobOutcome>(),
        format_variants::<RecoveryWait>(),
        format_variants::<Origin>(),
        format_proposals(Version::V9),
        format_proposals(Version::V10),
        format_proposals(Version::V11),
        format_sample("LogState.v9", &decode_sample::<LogState>(&[]).unwrap()),
        format_sample("LogState.v10", &decode_sample::<LogState>(&versioned_prefix).unwrap()),
    ]
    .concat()
}

#[test]
fn encodings_equal_those_of_the_golden_file() {
    let name = format!("tests/golden/version-{}.txt", Version::SUPPORTED.end());
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(name);
    let actual = format_all_types();
    if std::env::var_os("SEALDEX_UPDATE_GOLDEN").is_some() {
        std::fs::write(&path, &actual).unwrap();
    }
    let expected = std::fs::read_to_string(&path).unwrap();
    for (actual_line, expected_line) in actual.lines().zip(expected.lines()) {
        assert_eq!(actual_line, expected_line, "in {}", path.display());
    }
    assert_eq!(actual.lines().count(), expected.lines().count());
}

/// A process of a released version must be able to decode what it could decode before.
#[test]
fn encodings_of_released_versions_are_unchanged() {
    let actual = format_all_types();
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden/version-10.txt");
    for expected_line in std::fs::read_to_string(path).unwrap().lines() {
        assert!(actual.lines().any(|line| line == expected_line), "changed: {expected_line}");
    }
}
