//! A module's data segments, shared copy-on-write between its instances.
//!
//! Constants are most of a small instance's memory, and most are never written. The segments are
//! removed from the module before compilation, and each new memory maps them from one memory file.

use std::{borrow::Cow, fs::File, ops::Range, os::unix::fs::FileExt};

use rustix::fs::{MemfdFlags, memfd_create};
use wasm_encoder::{ConstExpr, DataSection, RawSection};
use wasmparser::{DataKind, Operator, Parser, Payload};

use crate::WASM_PAGE_BYTES;

/// A smaller image is copied faster than it is mapped.
const MIN_MAPPED_BYTES: usize = 16 << 10;

pub struct DataImage {
    /// The address and the content of each active segment, in order.
    segments: Segments,
    /// A file with the content of the address range, which covers whole host pages.
    file: Option<(File, Range<usize>)>,
}

impl DataImage {
    /// Returns `module` with its active segments emptied, and their image. A module with a computed
    /// or out-of-bounds segment address is returned unchanged, with an empty image.
    pub fn extract_from(module: &[u8]) -> (Cow<'_, [u8]>, Self) {
        match remove_segments(module) {
            Some((module, segments)) => {
                (module.into(), Self { file: create_file(&segments), segments })
            }
            None => (module.into(), Self { segments: Vec::new(), file: None }),
        }
    }

    pub fn get_file(&self) -> Option<&(File, Range<usize>)> {
        self.file.as_ref()
    }

    pub fn copy_to(&self, memory: &mut [u8]) {
        for (address, content) in &self.segments {
            memory[*address..][..content.len()].copy_from_slice(content);
        }
    }
}

type Segments = Vec<(usize, Vec<u8>)>;

fn remove_segments(module: &[u8]) -> Option<(Vec<u8>, Segments)> {
    let (mut output, mut segments, mut memory_bytes) = (wasm_encoder::Module::new(), Vec::new(), 0);
    for payload in Parser::new(0).parse_all(module) {
        let payload = payload.ok()?;
        if let Payload::MemorySection(reader) = &payload {
            let memory = reader.clone().into_iter().next()?.ok()?;
            memory_bytes = (memory.initial as usize).checked_mul(WASM_PAGE_BYTES)?;
        }
        let Payload::DataSection(reader) = payload else {
            if let Some((id, range)) = payload.as_section() {
                output.section(&RawSection { id, data: module.get(range)? });
            }
            continue;
        };
        let mut section = DataSection::new();
        for segment in reader {
            let segment = segment.ok()?;
            let DataKind::Active { memory_index, offset_expr } = segment.kind else {
                section.passive(segment.data.iter().copied());
                continue;
            };
            let operators =
                offset_expr.get_operators_reader().into_iter().collect::<Result<Vec<_>, _>>();
            let [Operator::I32Const { value }, Operator::End] = operators.ok()?[..] else {
                return None;
            };
            let address = value as u32 as usize;
            if memory_index != 0 || address + segment.data.len() > memory_bytes {
                return None;
            }
            segments.push((address, segment.data.to_vec()));
            section.active(0, &ConstExpr::i32_const(0), []);
        }
        output.section(&section);
    }
    Some((output.finish(), segments))
}

/// Returns `None` if the image is small or the file cannot be created. Instances then copy it.
fn create_file(segments: &Segments) -> Option<(File, Range<usize>)> {
    let page_bytes = rustix::param::page_size();
    let start = segments.iter().map(|(address, _)| *address).min()? / page_bytes * page_bytes;
    let end = segments
        .iter()
        .map(|(address, content)| address + content.len())
        .max()?
        .next_multiple_of(page_bytes);
    if end - start < MIN_MAPPED_BYTES {
        return None;
    }
    let file = File::from(memfd_create("tailfold-data", MemfdFlags::CLOEXEC).ok()?);
    file.set_len((end - start) as u64).ok()?;
    for (address, content) in segments {
        file.write_all_at(content, (address - start) as u64).ok()?;
    }
    Some((file, start..end))
}
