//! Fixed newstyle negotiation: the client sends options, one at a time, until it opens an export.

use bytes::{Buf, BufMut};

use crate::buffers::{Input, Output};
use crate::contexts::{Contexts, Queries};
use crate::event::Step;
use crate::transmission::Transmission;
use crate::wire::*;
use crate::{DirtyBitmap, Event, Export, MAX_PAYLOAD_BYTES, TlsPolicy, Violation};

const OPTION_HEADER_BYTES: usize = 16;
/// Room for the longest name, and for many more queries than any client sends.
const MAX_OPTION_BYTES: u32 = 64 << 10;
const HANDSHAKE_FLAGS: u16 = FLAG_FIXED_NEWSTYLE | FLAG_NO_ZEROES;

pub(crate) struct Negotiation {
    awaiting: Awaiting,
    tls: TlsPolicy,
    encrypted: bool,
    omit_padding: bool,
    structured: bool,
    /// The metadata contexts that the client has selected, and for which export.
    selected: Option<(String, Contexts)>,
}

/// What must come next, from the client or from the driver.
enum Awaiting {
    Flags,
    Header,
    Data {
        option: u32,
        length_bytes: u32,
    },
    List,
    Lookup {
        option: u32,
        name: String,
    },
    Bitmaps {
        option: u32,
        name: String,
        queries: Queries,
    },
    Refusal(String),
}

/// An error reply's type, and its message.
struct Refusal(u32, &'static str);

const MALFORMED: Refusal = Refusal(REP_ERR_INVALID, "the option's data is malformed");

impl Negotiation {
    pub fn greet(tls: TlsPolicy, output: &mut Output) -> Self {
        output.tail.put_u64(INIT_MAGIC);
        output.tail.put_u64(OPTION_MAGIC);
        output.tail.put_u16(HANDSHAKE_FLAGS);

        Self {
            awaiting: Awaiting::Flags,
            tls,
            encrypted: false,
            omit_padding: false,
            structured: false,
            selected: None,
        }
    }

    pub fn step(&mut self, input: &mut Input, output: &mut Output) -> Result<Step, Violation> {
        match self.awaiting {
            Awaiting::Flags => {
                let Some(flags) = input.take(4).map(|mut bytes| bytes.get_u32()) else {
                    return Ok(Step::Wait);
                };
                if flags & !u32::from(HANDSHAKE_FLAGS) != 0 {
                    return Err(Violation::Flags(flags));
                }
                self.omit_padding = flags & u32::from(FLAG_NO_ZEROES) != 0;
                self.awaiting = Awaiting::Header;
                Ok(Step::Again)
            }
            Awaiting::Header => {
                let Some(mut header) = input.take(OPTION_HEADER_BYTES) else {
                    return Ok(Step::Wait);
                };
                if header.get_u64() != OPTION_MAGIC {
                    return Err(Violation::Magic);
                }
                let option = header.get_u32();
                let length_bytes = header.get_u32();
                if length_bytes > MAX_OPTION_BYTES {
                    input.skip(length_bytes);
                    return self.refuse(
                        option,
                        Refusal(REP_ERR_TOO_BIG, "the option is too long"),
                        output,
                    );
                }
                self.awaiting = Awaiting::Data {
                    option,
                    length_bytes,
                };
                Ok(Step::Again)
            }
            Awaiting::Data {
                option,
                length_bytes,
            } => {
                let Some(data) = input.take(length_bytes as usize) else {
                    return Ok(Step::Wait);
                };
                self.awaiting = Awaiting::Header;
                match self.handle_option(option, &data, output) {
                    Ok(Step::Emit(Event::StartTls)) if input.len() > 0 => {
                        Err(Violation::PlaintextAfterStartTls)
                    }
                    Ok(step) => Ok(step),
                    Err(refusal) => self.refuse(option, refusal, output),
                }
            }
            Awaiting::List | Awaiting::Lookup { .. } | Awaiting::Bitmaps { .. } => Ok(Step::Wait),
            Awaiting::Refusal(ref reason) => Err(Violation::ExportRefused(reason.clone())),
        }
    }

    fn refuse(
        &mut self,
        option: u32,
        Refusal(kind, reason): Refusal,
        output: &mut Output,
    ) -> Result<Step, Violation> {
        match option {
            OPT_EXPORT_NAME => return Err(Violation::ExportRefused(reason.into())),
            OPT_SET_META_CONTEXT => self.selected = None,
            _ => {}
        }
        reply(output, option, kind, &[reason.as_bytes()]);
        Ok(Step::Again)
    }

    fn handle_option(
        &mut self,
        option: u32,
        mut data: &[u8],
        output: &mut Output,
    ) -> Result<Step, Refusal> {
        if self.tls == TlsPolicy::Required
            && !self.encrypted
            && !matches!(option, OPT_STARTTLS | OPT_ABORT)
        {
            return Err(Refusal(REP_ERR_TLS_REQD, "this server requires TLS"));
        }
        let step = match option {
            OPT_LIST | OPT_STARTTLS | OPT_STRUCTURED_REPLY if !data.is_empty() => {
                return Err(MALFORMED);
            }
            OPT_EXPORT_NAME => return self.look_up(option, data),
            OPT_INFO | OPT_GO => {
                let name = take_string(&mut data)?;
                // The client's list of information requests does not matter, since it is always
                // told everything.
                let requests = data.try_get_u16().map_err(|_| MALFORMED)?;
                return if data.len() == 2 * usize::from(requests) {
                    self.look_up(option, name)
                } else {
                    Err(MALFORMED)
                };
            }
            OPT_LIST => {
                self.awaiting = Awaiting::List;
                return Ok(Step::Emit(Event::List));
            }
            OPT_ABORT => Step::Emit(Event::Disconnect),
            OPT_STARTTLS => self.start_tls()?,
            OPT_STRUCTURED_REPLY => {
                self.structured = true;
                Step::Again
            }
            OPT_LIST_META_CONTEXT | OPT_SET_META_CONTEXT => {
                return self.match_contexts(option, data, output);
            }
            _ => {
                return Err(Refusal(
                    REP_ERR_UNSUP,
                    "this server does not know the option",
                ));
            }
        };
        reply(output, option, REP_ACK, &[]);
        Ok(step)
    }

    fn look_up(&mut self, option: u32, name: &[u8]) -> Result<Step, Refusal> {
        let name = export_name(name)?;
        self.awaiting = Awaiting::Lookup {
            option,
            name: name.clone(),
        };
        Ok(Step::Emit(Event::Lookup {
            name,
            opening: option != OPT_INFO,
        }))
    }

    fn start_tls(&mut self) -> Result<Step, Refusal> {
        if self.tls == TlsPolicy::Off {
            return Err(Refusal(
                REP_ERR_POLICY,
                "this server has no certificate for TLS",
            ));
        }
        if self.encrypted {
            return Err(Refusal(REP_ERR_INVALID, "TLS is already in use"));
        }
        // What was agreed in the clear may have been forged.
        self.structured = false;
        self.selected = None;
        self.encrypted = true;
        Ok(Step::Emit(Event::StartTls))
    }

    /// Lists or selects metadata contexts.
    fn match_contexts(
        &mut self,
        option: u32,
        mut data: &[u8],
        output: &mut Output,
    ) -> Result<Step, Refusal> {
        let listing = option == OPT_LIST_META_CONTEXT;
        if !listing && !self.structured {
            return Err(Refusal(
                REP_ERR_INVALID,
                "block status needs structured replies",
            ));
        }

        let name = export_name(take_string(&mut data)?)?;
        let count = data.try_get_u32().map_err(|_| MALFORMED)?;
        let mut queries = Queries::new(listing, count);
        for _ in 0..count {
            queries.add(take_string(&mut data)?);
        }
        if !data.is_empty() {
            return Err(MALFORMED);
        }

        if !queries.depend_on_export() {
            self.answer_queries(option, name, &queries, &[], output);
            return Ok(Step::Again);
        }
        let event = Event::Lookup {
            name: name.clone(),
            opening: false,
        };
        self.awaiting = Awaiting::Bitmaps {
            option,
            name,
            queries,
        };
        Ok(Step::Emit(event))
    }

    fn answer_queries(
        &mut self,
        option: u32,
        name: String,
        queries: &Queries,
        bitmaps: &[DirtyBitmap],
        output: &mut Output,
    ) {
        let contexts = queries.answer(bitmaps, |id, context| {
            reply(
                output,
                option,
                REP_META_CONTEXT,
                &[&id.to_be_bytes(), context],
            )
        });
        if option == OPT_SET_META_CONTEXT {
            self.selected = Some((name, contexts));
        }
        reply(output, option, REP_ACK, &[]);
    }

    pub fn handle_list(
        &mut self,
        names: impl IntoIterator<Item = impl AsRef<str>>,
        output: &mut Output,
    ) {
        if matches!(self.awaiting, Awaiting::List) {
            for name in names {
                let name = name.as_ref().as_bytes();
                reply(
                    output,
                    OPT_LIST,
                    REP_SERVER,
                    &[&(name.len() as u32).to_be_bytes(), name],
                );
            }
            reply(output, OPT_LIST, REP_ACK, &[]);
            self.awaiting = Awaiting::Header;
        }
    }

    /// Returns the next phase, if the client has now opened an export.
    pub fn handle_lookup(
        &mut self,
        lookup: Result<Export, String>,
        output: &mut Output,
    ) -> Option<Transmission> {
        let (option, name) = match std::mem::replace(&mut self.awaiting, Awaiting::Header) {
            Awaiting::Lookup { option, name } => (option, name),
            Awaiting::Bitmaps {
                option,
                name,
                queries,
            } => {
                let bitmaps = lookup.map(|it| it.dirty_bitmaps).unwrap_or_default();
                self.answer_queries(option, name, &queries, &bitmaps, output);
                return None;
            }
            other => {
                self.awaiting = other;
                return None;
            }
        };
        let selected = self.selected.as_ref().filter(|(export, _)| *export == name);
        let contexts = selected.map(|&(_, contexts)| contexts).unwrap_or_default();

        let export = match lookup {
            Ok(export) => export,
            Err(reason) if option == OPT_EXPORT_NAME => {
                self.awaiting = Awaiting::Refusal(reason);
                return None;
            }
            Err(reason) => {
                let reason = &reason[..reason.floor_char_boundary(MAX_STRING_BYTES)];
                reply(output, option, REP_ERR_UNKNOWN, &[reason.as_bytes()]);
                return None;
            }
        };
        self.describe(option, &export, output);
        (option != OPT_INFO).then(|| Transmission::new(export, self.structured, contexts))
    }

    /// Sends the export's size, flags and block sizes, in the form that `option` calls for.
    fn describe(&self, option: u32, export: &Export, output: &mut Output) {
        let mut flags = FLAG_HAS_FLAGS | FLAG_SEND_FLUSH | FLAG_SEND_FUA | FLAG_SEND_CACHE;
        flags |= match export.read_only {
            true => FLAG_READ_ONLY,
            false => FLAG_SEND_TRIM | FLAG_SEND_WRITE_ZEROES | FLAG_SEND_FAST_ZERO,
        };
        if export.multi_connection {
            flags |= FLAG_CAN_MULTI_CONN;
        }
        if self.structured {
            flags |= FLAG_SEND_DF;
        }
        if option == OPT_EXPORT_NAME {
            output.tail.put_u64(export.size_bytes);
            output.tail.put_u16(flags);
            return output
                .tail
                .put_bytes(0, if self.omit_padding { 0 } else { 124 });
        }

        let size = export.size_bytes.to_be_bytes();
        reply(
            output,
            option,
            REP_INFO,
            &[&INFO_EXPORT.to_be_bytes(), &size, &flags.to_be_bytes()],
        );
        let sizes = [
            export.minimum_block_bytes,
            export.preferred_block_bytes,
            MAX_PAYLOAD_BYTES,
        ]
        .map(u32::to_be_bytes);
        reply(
            output,
            option,
            REP_INFO,
            &[&INFO_BLOCK_SIZE.to_be_bytes(), sizes.as_flattened()],
        );
        reply(output, option, REP_ACK, &[]);
    }
}

fn reply(output: &mut Output, option: u32, kind: u32, parts: &[&[u8]]) {
    output.tail.put_u64(OPTION_REPLY_MAGIC);
    output.tail.put_u32(option);
    output.tail.put_u32(kind);
    output
        .tail
        .put_u32(parts.iter().map(|part| part.len() as u32).sum());
    parts.iter().for_each(|part| output.tail.put_slice(part));
}

fn take_string<'a>(data: &mut &'a [u8]) -> Result<&'a [u8], Refusal> {
    let length = data.try_get_u32().map_err(|_| MALFORMED)?;
    data.split_off(..length as usize).ok_or(MALFORMED)
}

fn export_name(bytes: &[u8]) -> Result<String, Refusal> {
    match str::from_utf8(bytes) {
        Ok(name) if name.len() <= MAX_STRING_BYTES && !name.contains('\0') => Ok(name.to_owned()),
        _ => Err(Refusal(
            REP_ERR_INVALID,
            "an export's name is up to 4096 bytes of UTF-8",
        )),
    }
}
