//! The simulation's guest module, its inputs, and a native reference of its fold.

use std::sync::OnceLock;

use tailfold_protocol::{Digest, Timestamp, deployment::GuestLimits};
use tailfold_runtime::{PreparedModule, Runtime, RuntimeConfig};

/// Versions differ in a constant of the hash.
pub const VERSION_COUNT: u32 = 7;
/// The versions from this one on also have a reserve.
pub const FIRST_RESERVE_VERSION: u32 = 4;

pub fn has_reserve(version: u32) -> bool {
    version >= FIRST_RESERVE_VERSION
}

pub struct Guests {
    pub runtime: Runtime,
    modules: Vec<PreparedModule>,
}

impl Guests {
    /// Returns the modules, which are compiled once for each process.
    pub fn get_shared() -> &'static Self {
        static GUESTS: OnceLock<Guests> = OnceLock::new();
        GUESTS.get_or_init(|| {
            let runtime = Runtime::new(RuntimeConfig::default()).expect("the runtime starts");
            let prepare_version = |version: u32| {
                let source = include_str!("guest.wat")
                    .replace("VERSION", &version.to_string())
                    .replace("HAS_RESERVE", &u8::from(has_reserve(version)).to_string());
                runtime
                    .prepare_module(source.as_bytes(), &GuestLimits::default())
                    .expect("the guest is valid")
            };
            Self { modules: (0..VERSION_COUNT).map(prepare_version).collect(), runtime }
        })
    }

    pub fn get_module(&self, version: u32) -> &PreparedModule {
        &self.modules[version as usize]
    }

    pub fn find_version(&self, module_hash: Digest) -> u32 {
        let version = self.modules.iter().position(|module| module.module_hash == module_hash);
        version.expect("only these modules are deployed") as u32
    }
}

/// What the guest does with an input, after it has changed its state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    EmitNothing = 0,
    EmitOnce = 1,
    EmitTwice = 2,
    Trap = 3,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Input {
    /// Unique in a run.
    pub id: u64,
    pub behavior: Behavior,
    pub padding_bytes: usize,
}

impl Input {
    pub fn encode(&self) -> Vec<u8> {
        // An odd multiplier mixes the high bits, so that a large padding does not compress.
        let padding = (0..self.padding_bytes as u64).map(|index| {
            ((self.id << 20 | index).wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_pow(3) >> 56)
                as u8
        });
        self.id.to_le_bytes().into_iter().chain([self.behavior as u8]).chain(padding).collect()
    }
}

/// The emitted hash, or `None` for a rejection record.
pub type Output = Option<u64>;

/// The state of one uninterrupted run.
#[derive(Clone, Copy)]
pub struct ReferenceState {
    version: u32,
    pub hash: u64,
    earlier_hashes: [u64; 4],
    pub reserve: u64,
}

impl ReferenceState {
    pub fn new(version: u32) -> Self {
        Self { version, hash: 0, earlier_hashes: [0; 4], reserve: 0 }
    }

    pub fn apply_input(&mut self, input: &Input, offset: u64, timestamp: Timestamp) -> Vec<Output> {
        if input.behavior == Behavior::Trap {
            return vec![None];
        }
        let slot = &mut self.earlier_hashes[input.id as usize % 4];
        let terms =
            [input.id, *slot, offset, timestamp.0 as u64, self.version.into(), self.reserve];
        self.hash = terms
            .into_iter()
            .fold(self.hash.rotate_left(23).wrapping_mul(6364136223846793005), u64::wrapping_add);
        *slot = self.hash;
        self.reserve = if has_reserve(self.version) { input.id % 3 } else { 0 };
        vec![Some(self.hash); input.behavior as usize]
    }

    /// Returns whether the migration succeeds.
    pub fn migrate_to(&mut self, version: u32) -> bool {
        if version == self.version {
            return true;
        }
        let succeeds = !self.hash.is_multiple_of(4);
        if succeeds {
            let reserve = if has_reserve(version) { self.reserve } else { 0 };
            *self = Self { hash: self.hash, reserve, ..Self::new(version) };
        }
        succeeds
    }
}
