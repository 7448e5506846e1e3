//! Outlook items (MSG): MAPI properties in the streams of a compound file.

use std::path::{Path, PathBuf};

use encoding_rs::Encoding;
use indexmap::IndexSet;
use mail_parser::DateTime;

use super::body::extract_plain_text;
use super::headers;
use super::own_headers::{MessageHeaders, format_mailbox, list_own_headers};
use crate::binary::read_u32;
use crate::error::{ExtractError, Result};
use crate::event::{Field, StatedZone};
use crate::format::Format;
use crate::html;
use crate::output::{GUESSED_ENCODING_WARNING, Output, format_label};
use crate::plain_text::{decode_labeled, decode_utf16, is_guessed};
use crate::storage::Storages;
use crate::timestamp::WrittenDate;

pub(crate) const PROPERTIES_STREAM: &str = "__properties_version1.0";
pub(crate) const ATTACHED_STORAGE: &str = "__substg1.0_3701000D";
pub(crate) const ATTACHED_BYTES_STREAM: &str = "__substg1.0_37010102";
pub(crate) const NAME_MAP_STORAGE: &str = "__nameid_version1.0";
/// What precedes the entries in the [`PROPERTIES_STREAM`] of a whole file.
pub(crate) const MESSAGE_HEADER_BYTES: usize = 32;

// Property identifiers. A list is in order of preference.
const SUBJECT: &[u16] = &[0x0037, 0x0e1d];
const TRANSPORT_HEADERS: &[u16] = &[0x007d];
const PLAIN_BODY: &[u16] = &[0x1000];
const RTF_BODY: u16 = 0x1009;
const HTML_BODY: u16 = 0x1013;
const DISPLAY_NAME: &[u16] = &[0x3001];
const RECIPIENT_ADDRESS: &[u16] = &[0x39fe, 0x3003, 0x403e];
/// The address in the recipient's own system, such as an Exchange name.
const EMAIL_ADDRESS: &[u16] = &[0x3003];
/// The names of all recipients of the types 1, 2 and 3.
const RECIPIENT_LISTS: [u16; 3] = [0x0e04, 0x0e03, 0x0e02];
pub(super) const RECIPIENT_TYPE: u16 = 0x0c15;
const ATTACHMENT_NAME: &[u16] = &[0x3707, 0x3704, 0x3001];
const ATTACHMENT_DATA: u16 = 0x3701;
/// The name and address of the sender, and of the person on whose behalf the message was sent.
const SENDERS: [(&[u16], &[u16]); 2] =
    [(&[0x0c1a], &[0x5d01, 0x0c1f]), (&[0x0042], &[0x5d02, 0x0065])];
/// Names and SMTP addresses: of both senders, both receivers, the creator and the last modifier.
const SMTP_MAILBOXES: [(u16, u16); 6] = [
    (0x0c1a, 0x5d01),
    (0x0042, 0x5d02),
    (0x0040, 0x5d07),
    (0x0044, 0x5d08),
    (0x3ff8, 0x5d0a),
    (0x3ffa, 0x5d0b),
];
/// Submission, delivery and creation time.
pub(crate) const TIME: &[u16] = &[0x0039, 0x0e06, 0x3007];
const INTERNET_CODE_PAGE: u16 = 0x3fde;
const MESSAGE_CODE_PAGE: u16 = 0x3ffd;
const MESSAGE_LOCALE: u16 = 0x3ff1;
const MESSAGE_CLASS: &[u16] = &[0x001a];

const FILETIME_TICKS_PER_SECOND: i64 = 10_000_000;
const SECONDS_FROM_1601_TO_1970: i64 = 11_644_473_600;

struct Item<'a, 'file> {
    storages: &'a mut Storages<'file>,
    path: &'a Path,
    fixed_properties: Vec<u8>,
    /// The strings in each other code page that they may have.
    other_decodings: IndexSet<String>,
    /// Whether a string outside ASCII has no code page, and nothing hints at one.
    has_guessed_strings: bool,
}

pub(crate) fn extract_message(storages: &mut Storages, path: &Path, output: &mut Output) -> Result {
    let mut item = Item::open(storages, path)?;
    output.read_nested("", |output| item.extract_headers(output));
    output.is_attachment = true;
    output.read_nested("", |output| item.extract_bodies(output));
    for attachment in item.storages.list_storages(path, "__attach") {
        let name = item.read_string(&attachment, ATTACHMENT_NAME)?;
        output.add_part(&name);
        output.read_nested(&format_label("attachment", &name), |output| {
            item.extract_attachment(&attachment, &name, output)
        });
    }
    if item.has_guessed_strings {
        output.add_warning(GUESSED_ENCODING_WARNING);
    }
    item.other_decodings.iter().for_each(|text| output.add_alternative(text));
    Ok(())
}

/// Returns `None` unless the compound file `bytes` is a readable MSG file.
pub(super) fn read_own_headers(bytes: &[u8]) -> Option<MessageHeaders> {
    let mut storages = Storages::open(bytes).ok().filter(|_| is_outlook_item(bytes))?;
    Item::open(&mut storages, Path::new("/")).ok()?.list_own_headers().ok()
}

/// Whether the compound file `bytes` is an MSG file.
pub(crate) fn is_outlook_item(bytes: &[u8]) -> bool {
    Storages::open(bytes)
        .is_ok_and(|storages| storages.has_entry(Path::new("/"), PROPERTIES_STREAM))
}

/// Whether the MSG file `bytes` has the class of mail, or a time of sending.
pub(crate) fn is_mail_item(bytes: &[u8]) -> bool {
    let (Ok(mut storages), root) = (Storages::open(bytes), Path::new("/")) else { return false };
    Item::open(&mut storages, root).is_ok_and(|mut item| {
        item.get_number(&TIME[..1]).is_some()
            || item
                .read_string(root, MESSAGE_CLASS)
                .is_ok_and(|class| class.starts_with("IPM.Note"))
    })
}

/// Returns the name of the file's `attachment`, and its bytes unless it is a picture of the body or has none.
pub(crate) fn read_attachment(
    storages: &mut Storages,
    attachment: &Path,
) -> Result<(String, Option<Vec<u8>>)> {
    let mut item = Item::open(storages, Path::new("/"))?;
    let name = item.read_string(attachment, ATTACHMENT_NAME)?;
    match item.read_binary(attachment, ATTACHMENT_DATA)? {
        Some(content) if !item.is_picture(attachment, &name, &content)? => {
            Ok((name, Some(content)))
        }
        _ => Ok((name, None)),
    }
}

impl<'a, 'file> Item<'a, 'file> {
    fn open(storages: &'a mut Storages<'file>, path: &'a Path) -> Result<Self> {
        let fixed_properties = storages.read_stream(path, PROPERTIES_STREAM)?.unwrap_or_default();
        let (other_decodings, has_guessed_strings) = Default::default();
        Ok(Self { storages, path, fixed_properties, other_decodings, has_guessed_strings })
    }

    /// Whether the body displays `attachment`.
    fn is_picture(&mut self, attachment: &Path, name: &str, content: &[u8]) -> Result<bool> {
        const CONTENT_ID: &[u16] = &[0x3712];
        Ok(!self.read_string(attachment, CONTENT_ID)?.is_empty()
            && Format::detect(content, name) == Format::Image)
    }

    fn extract_headers(&mut self, output: &mut Output) -> Result {
        let path = self.path;
        output.add_subject(&self.read_string(path, SUBJECT)?);
        let recipients = self.storages.list_storages(path, "__recip");
        let mut has_exchange_sender = false;
        for (name, address) in SENDERS {
            let name = self.read_string(path, name)?;
            let mut address = self.find_address(path, &name, address)?;
            if is_exchange_name(&address) {
                address = self.find_recipient_address(&recipients, &address)?.unwrap_or(address);
            }
            has_exchange_sender |= is_exchange_name(&address);
            output.add_mailbox(&name, &address, Some(Field::From));
        }
        for recipient in &recipients {
            let name = self.read_string(recipient, DISPLAY_NAME)?;
            let properties = self.storages.read_stream(recipient, PROPERTIES_STREAM)?;
            let recipient_type = find_number(&properties.unwrap_or_default(), &[RECIPIENT_TYPE]);
            output.add_mailbox(
                &name,
                &self.find_address(recipient, &name, RECIPIENT_ADDRESS)?,
                Some(select_recipient_field(recipient_type.unwrap_or_default())),
            );
        }
        // Contacts, appointments and tasks keep their text in contact and named properties.
        if !self.read_string(path, MESSAGE_CLASS)?.starts_with("IPM.Note") {
            for identifier in (0x3a00..0x3a70).chain(0x8000..0x8200) {
                output.add_part(&self.read_string(path, &[identifier])?);
            }
        }
        output.is_alternative = !recipients.is_empty();
        for (recipient_type, identifier) in (1..).zip(RECIPIENT_LISTS) {
            for name in self.read_string(path, &[identifier])?.split(';') {
                output.add_mailbox(name.trim(), "", Some(select_recipient_field(recipient_type)));
            }
        }
        // These have the time zone, and SMTP addresses where the properties have Exchange names.
        let transport_headers = self.read_string(path, TRANSPORT_HEADERS)? + "\n\n";
        let message = headers::parse_headers(&transport_headers);
        message.iter().for_each(|message| headers::extract_headers(message, output));
        if has_exchange_sender && message.as_ref().is_none_or(|message| message.from().is_none()) {
            output.add_warning("the sender has only an Exchange name, so from: misses its address");
        }
        output.add_date(message.as_ref().and_then(headers::find_date).or_else(|| {
            Some(WrittenDate {
                time: convert_file_time(self.get_number(TIME)?),
                zone: StatedZone::Instant,
            })
        }));
        Ok(())
    }

    fn list_own_headers(&mut self) -> Result<MessageHeaders> {
        let path = self.path;
        let subject = self.read_string(path, SUBJECT)?.trim().to_owned();
        let mut own = MessageHeaders { subject, ..MessageHeaders::default() };
        let recipients = self.storages.list_storages(path, "__recip");
        // `From` is the person on whose behalf the message was sent, who is the last of `SENDERS`.
        for (name, address) in SENDERS {
            let name = self.read_string(path, name)?;
            let mut address = self.find_address(path, &name, address)?;
            if is_exchange_name(&address) {
                address = self.find_recipient_address(&recipients, &address)?.unwrap_or(address);
            }
            if let Some(mailbox) = format_mailbox(&name, &address) {
                own.mailboxes[0] = vec![mailbox];
            }
        }
        for recipient in &recipients {
            let name = self.read_string(recipient, DISPLAY_NAME)?;
            let properties = self.storages.read_stream(recipient, PROPERTIES_STREAM)?;
            let recipient_type = find_number(&properties.unwrap_or_default(), &[RECIPIENT_TYPE]);
            let index =
                match select_recipient_field(recipient_type.unwrap_or_default())(String::new()) {
                    Field::Cc(_) => 2,
                    Field::Bcc(_) => 3,
                    _ => 1,
                };
            let address = self.find_address(recipient, &name, RECIPIENT_ADDRESS)?;
            own.mailboxes[index].extend(format_mailbox(&name, &address));
        }
        for (mailboxes, identifier) in own.mailboxes[1..].iter_mut().zip(RECIPIENT_LISTS) {
            if mailboxes.is_empty() {
                let names = self.read_string(path, &[identifier])?;
                mailboxes
                    .extend(names.split(';').filter_map(|name| format_mailbox(name.trim(), "")));
            }
        }
        let transport_headers = self.read_string(path, TRANSPORT_HEADERS)? + "\n\n";
        let sent = headers::parse_headers(&transport_headers).as_ref().map(list_own_headers);
        // These have SMTP addresses where the properties have none.
        for (mailboxes, sent) in own.mailboxes.iter_mut().zip(sent.unwrap_or_default().mailboxes) {
            let has_addresses =
                !mailboxes.is_empty() && mailboxes.iter().all(|next| next.contains('@'));
            if !has_addresses && sent.len() >= mailboxes.len() {
                *mailboxes = sent;
            }
        }
        Ok(own)
    }

    /// Prefers an SMTP address to an Exchange name, also one that another role of `name` has.
    fn find_address(&mut self, storage: &Path, name: &str, identifiers: &[u16]) -> Result<String> {
        let mut candidates = Vec::new();
        for &identifier in identifiers {
            candidates.push(self.read_string(storage, &[identifier])?);
        }
        for (name_identifier, address_identifier) in SMTP_MAILBOXES {
            if !name.is_empty() && self.read_string(self.path, &[name_identifier])? == name {
                candidates.push(self.read_string(self.path, &[address_identifier])?);
            }
        }
        let address = candidates.into_iter().find(|address| address.contains('@'));
        address.map_or_else(|| self.read_string(storage, identifiers), Ok)
    }

    /// Returns the SMTP address of the one among `recipients` that has `exchange_name`.
    fn find_recipient_address(
        &mut self,
        recipients: &[PathBuf],
        exchange_name: &str,
    ) -> Result<Option<String>> {
        for recipient in recipients {
            if self.read_string(recipient, EMAIL_ADDRESS)?.eq_ignore_ascii_case(exchange_name) {
                let address = self.find_address(recipient, "", RECIPIENT_ADDRESS)?;
                if address.contains('@') {
                    return Ok(Some(address));
                }
            }
        }
        Ok(None)
    }

    /// Displays the first of the plain, HTML and RTF bodies, and indexes all.
    fn extract_bodies(&mut self, output: &mut Output) -> Result {
        let text = self.read_string(self.path, PLAIN_BODY)?;
        output.read_nested("", |output| extract_plain_text(&text, output));
        output.is_alternative |= !text.trim().is_empty();
        let charset = self.get_code_page(INTERNET_CODE_PAGE).and_then(get_charset);
        let (page, charset) = match self.read_binary(self.path, HTML_BODY)? {
            Some(bytes) => (bytes, charset),
            None => (self.read_string(self.path, &[HTML_BODY])?.into_bytes(), Some("utf-8")),
        };
        output.read_nested("", |output| html::extract_page(&page, charset, output));
        output.is_alternative |= !page.is_empty();
        let Some(mut compressed) = self.read_binary(self.path, RTF_BODY)? else { return Ok(()) };
        let Some(length) = read_u32(&compressed, 0) else { return Ok(()) };
        compressed.truncate(length + 4);
        // The stated size of an uncompressed body is often wrong, and must be ignored (MS-OXRTFCP 2.2.3.1).
        if compressed.get(8..12) == Some(b"MELA") {
            return output.parse_bytes(compressed.get(16..).unwrap_or_default(), Format::Rtf);
        }
        let rtf = compressed_rtf::decompress_rtf(&compressed)
            .map_err(|error| ExtractError::damaged("RTF body", error))?;
        // The library returns each byte as one character.
        let bytes: Vec<u8> = rtf.chars().map(|character| character as u8).collect();
        output.parse_bytes(&bytes, Format::Rtf)
    }

    fn extract_attachment(&mut self, attachment: &Path, name: &str, output: &mut Output) -> Result {
        let storage = attachment.join(ATTACHED_STORAGE);
        if let Some(content) = self.read_binary(attachment, ATTACHMENT_DATA)? {
            if self.is_picture(attachment, name, &content)? {
                output.add_picture(&content);
                return Ok(());
            }
            output.parse_file(name, &content)
        } else if self.storages.has_entry(&storage, PROPERTIES_STREAM) {
            extract_message(self.storages, &storage, output)
        } else if self.storages.has_entry(attachment, ATTACHED_STORAGE) {
            output.parse_file("", &self.storages.export_storage(&storage)?)
        } else {
            Err(ExtractError::damaged("MSG", "the attachment has no content"))
        }
    }

    fn get_number(&self, identifiers: &[u16]) -> Option<i64> {
        find_number(&self.fixed_properties, identifiers)
    }

    fn get_code_page(&self, identifier: u16) -> Option<u16> {
        Some(self.get_number(&[identifier])? as u16)
    }

    /// Decodes a string that is not in Unicode. Without a message code page, it is in the Windows
    /// code page of its writer, at which the internet code page and the locale only hint.
    fn decode_ansi_string(&mut self, bytes: &[u8]) -> Result<String> {
        if let Some(charset) = self.get_code_page(MESSAGE_CODE_PAGE).and_then(get_charset) {
            return Ok(decode_labeled(bytes, Some(charset))?);
        }
        let internet = self.get_code_page(INTERNET_CODE_PAGE);
        let locale = self.get_number(&[MESSAGE_LOCALE]).and_then(|identifier| {
            let language = <&lcid::LanguageId>::try_from(identifier as u32 & 0xffff).ok()?;
            Some(u32::from(language.ansi_code_page?) as u16)
        });
        let code_pages = [internet.and_then(get_windows_code_page), locale, internet];
        let charsets = code_pages.into_iter().flatten().filter_map(get_charset).map(Some);
        self.has_guessed_strings |= is_guessed(bytes, charsets.clone().next().flatten());
        let mut decodings = IndexSet::new();
        for charset in charsets.chain([None]) {
            decodings.insert(decode_labeled(bytes, charset)?);
        }
        let mut decodings = decodings.into_iter();
        let text = decodings.next().unwrap_or_default();
        self.other_decodings.extend(decodings);
        Ok(text)
    }

    fn read_binary(&mut self, storage: &Path, identifier: u16) -> Result<Option<Vec<u8>>> {
        self.storages.read_stream(storage, &format!("__substg1.0_{identifier:04X}0102"))
    }

    /// Returns the first of `identifiers` that has a value, or an empty string.
    fn read_string(&mut self, storage: &Path, identifiers: &[u16]) -> Result<String> {
        for identifier in identifiers {
            let mut read_typed = |kind| {
                self.storages.read_stream(storage, &format!("__substg1.0_{identifier:04X}{kind}"))
            };
            let text = match read_typed("001F")? {
                Some(bytes) => decode_utf16(&bytes),
                None => match read_typed("001E")? {
                    Some(bytes) => self.decode_ansi_string(&bytes)?,
                    None => continue,
                },
            };
            let text = text.trim_end_matches('\0');
            if !text.is_empty() {
                return Ok(text.to_owned());
            }
        }
        Ok(String::new())
    }
}

/// Whether `address` is a distinguished name such as `/O=FIRM/OU=SITE/CN=ALEE`.
fn is_exchange_name(address: &str) -> bool {
    address.starts_with('/') && !address.contains('@')
}

pub(crate) fn convert_file_time(ticks: i64) -> DateTime {
    DateTime::from_timestamp(ticks / FILETIME_TICKS_PER_SECOND - SECONDS_FROM_1601_TO_1970)
}

/// Finds a property of fixed size. Entries have 16 bytes, after a header of 8, 24 or 32.
pub(super) fn find_number(fixed_properties: &[u8], identifiers: &[u16]) -> Option<i64> {
    identifiers.iter().find_map(|identifier| {
        let mut entries = fixed_properties.rchunks_exact(16);
        let entry = entries.find(|entry| entry[2..4] == identifier.to_le_bytes())?;
        Some(i64::from_le_bytes(*entry.last_chunk()?))
    })
}

/// The higher bits of `recipient_type` are flags (MS-OXOMSG, section 2.2.3.1).
fn select_recipient_field(recipient_type: i64) -> fn(String) -> Field {
    match recipient_type & 0xf {
        2 => Field::Cc,
        3 => Field::Bcc,
        _ => Field::To,
    }
}

pub(crate) fn get_charset(code_page: u16) -> Option<&'static str> {
    codepage::to_encoding(code_page).map(Encoding::name)
}

/// Returns the Windows code page of the script of `internet_code_page`, unless any system uses that.
fn get_windows_code_page(internet_code_page: u16) -> Option<u16> {
    Some(match internet_code_page {
        874 | 932 | 936 | 949 | 950 | 1250 | 1251 | 1253..=1258 => internet_code_page,
        20932 | 50220..=50222 | 51932 => 932,
        20936 | 50227 | 51936 | 52936 | 54936 => 936,
        50225 | 51949 => 949,
        852 | 28592 => 1250,
        866 | 20866 | 21866 | 28595 => 1251,
        28597 => 1253,
        28599 => 1254,
        28598 | 38598 => 1255,
        708 | 28596 => 1256,
        28594 | 28603 => 1257,
        _ => return None,
    })
}
