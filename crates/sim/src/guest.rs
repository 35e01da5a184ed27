//! The simulation's guest module, its inputs, and a native reference of its fold.

use std::sync::OnceLock;

use tailfold_protocol::{
    Digest, Timestamp,
    deployment::{Deployment, GuestLimits},
};
use tailfold_runtime::{PreparedModule, Runtime, RuntimeConfig};

/// The number of versions of each [`ExportForm`]. They differ in a constant of the hash.
pub const VERSION_COUNT: u32 = 7;
/// The versions from this one on also have a reserve.
pub const FIRST_RESERVE_VERSION: u32 = 4;

/// The path of the reserve in [`ExportForm::Json`].
pub const RESERVE_PATH: &str = "/reserve";

pub fn has_reserve(version: u32) -> bool {
    version % VERSION_COUNT >= FIRST_RESERVE_VERSION
}

/// How the modules of one run export their state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ExportForm {
    /// Bytes that omit a reserve of 0.
    #[default]
    Sparse,
    /// Bytes that end with any reserve. Only a return to an earlier module may remove one of 0.
    Suffix,
    Json,
}

impl ExportForm {
    pub const ALL: [Self; 3] = [Self::Sparse, Self::Suffix, Self::Json];

    pub fn from_version(version: u32) -> Self {
        Self::ALL[(version / VERSION_COUNT) as usize]
    }

    pub fn get_first_version(self) -> u32 {
        self as u32 * VERSION_COUNT
    }

    fn format_state_functions(self) -> String {
        let condition = match self {
            Self::Sparse => "(i64.ne (global.get $reserve) (i64.const 0))",
            Self::Suffix => "(i32.const HAS_RESERVE)",
            Self::Json => return include_str!("guest_json_state.wat").into(),
        };
        include_str!("guest_binary_state.wat").replace("EXPORTS_RESERVE", condition)
    }
}

/// Returns whether `target` must be refused for removing `reserve` from the state of `version`.
pub fn is_removal_refused(version: u32, reserve: u64, target: &Deployment) -> bool {
    let form = ExportForm::from_version(version);
    let is_loss =
        reserve != 0 || (form == ExportForm::Suffix && !target.returns_to_earlier_module());
    let is_declared = target.allowed_changes.iter().any(|path| path == RESERVE_PATH);
    is_loss
        && target.has_v3_rules()
        && !target.allows_state_change
        && !(is_declared && form == ExportForm::Json)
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
                    .replace(
                        "STATE_FUNCTIONS",
                        &ExportForm::from_version(version).format_state_functions(),
                    )
                    .replace("VERSION", &version.to_string())
                    .replace("HAS_RESERVE", &u8::from(has_reserve(version)).to_string());
                runtime
                    .prepare_module(source.as_bytes(), &GuestLimits::default())
                    .expect("the guest is valid")
            };
            let module_count = VERSION_COUNT * ExportForm::ALL.len() as u32;
            Self { modules: (0..module_count).map(prepare_version).collect(), runtime }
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
    pub version: u32,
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
