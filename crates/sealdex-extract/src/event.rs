//! What a parser reports, in reading order. Events cross the boundary of the worker process.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::format::OfficeFormat;
use sealdex_text::{DuplicateKey, FileDate};

#[derive(Serialize, Deserialize)]
pub(super) enum Event {
    /// Readable text. No word spans two events.
    Text(String),
    /// Another reading of a passage, which is indexed but not displayed.
    Alternative(String),
    Field(Field),
    /// When the current member, or else the file, was sent or created.
    OwnDate(FileDate, StatedZone),
    /// Some of the text came from OCR.
    OcrText,
    /// The whole file is a message with this key.
    DuplicateKey(DuplicateKey),
    /// That message shares this key with its edited versions.
    VersionKey(DuplicateKey),
    /// A message of a mailbox or a file of an archive begins, at this depth of nesting.
    Member {
        depth: usize,
    },
    /// A mailbox or archive was not read to its end, so it may have further members.
    UnreadMembers,
    Warning(String),
    /// The format that the outermost container turned out to hold.
    Format(OfficeFormat),
    Image(Image),
    /// The body of a PDF page that is no scan, for the phrases that span it and a scanned page.
    TextPage(String),
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Field {
    From(String),
    To(String),
    Cc(String),
    Bcc(String),
    Subject(String),
    Date(FileDate, StatedZone),
}

/// What a date says of its time zone. Without an offset, it is reported in UTC.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum StatedZone {
    Offset,
    /// An instant, whose local time is unknown.
    Instant,
    /// A local time, whose instant is unknown.
    LocalTime,
}

/// An image that needs OCR.
#[derive(Serialize, Deserialize)]
pub(super) struct Image {
    /// The prefix of warnings about the image, such as `attachment "a.pdf": page 2: `.
    pub location: String,
    pub role: ImageRole,
    /// False if the next image is another rendering of the same page, other than a redline's version.
    pub is_last_pass: bool,
    #[serde(serialize_with = "serialize_base64", deserialize_with = "deserialize_base64")]
    pub bytes: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ImageRole {
    /// A scanned page or an image file. Finding no text in it merits a warning.
    Scan,
    /// An illustration, which may hold no text.
    Picture,
    /// A page whose text layer or first image is already read. Its OCR is an alternative reading.
    PageWithText,
    /// A logo or a banner. Its OCR is an alternative reading, and uncertain words merit no warning.
    SmallPicture,
    /// A larger picture on a page with text. Its OCR is an alternative reading.
    Stamp,
    /// Paths that may be letters, or else icons or a chart. Like a stamp if `is_long`, and otherwise
    /// like a small picture, but what resembles no word is discarded.
    Outlines { is_long: bool },
    /// What may be light text on the dark areas of the previous image. Like a small picture, but upright.
    LightText,
    /// A version of the redline in the previous image. Its OCR is an alternative reading with a
    /// timeout of its own, and that image gives the warning of uncertain words.
    RedlineVersion { is_single_block: bool },
}

impl ImageRole {
    /// Whether the image may be rotated, and has too few words for the detection of its layout.
    pub(super) fn is_single_block(self) -> bool {
        matches!(self, Self::SmallPicture | Self::Stamp | Self::Outlines { .. })
            || self == Self::RedlineVersion { is_single_block: true }
    }

    pub(super) fn is_redline_version(self) -> bool {
        matches!(self, Self::RedlineVersion { .. })
    }

    /// Returns the role of a stamp or of outlines whose uncertain words merit no warning.
    pub(super) fn omit_warning(self) -> Self {
        match self {
            Self::Outlines { .. } => Self::Outlines { is_long: false },
            _ => Self::SmallPicture,
        }
    }
}

pub(super) fn serialize_base64<S: Serializer>(
    bytes: &[u8],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&BASE64_STANDARD.encode(bytes))
}

pub(super) fn deserialize_base64<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<u8>, D::Error> {
    BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}
