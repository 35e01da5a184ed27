//! A module file and its limits on the command line.

use std::{fs::File, io::Read, path::Path};

use anyhow::Context;
use tailfold_deploy::LimitOverrides;
use tailfold_protocol::{Error, limits::MAX_MODULE_BYTES};

#[derive(clap::Args)]
#[command(
    next_help_heading = "Limits (an absent one has its value in the latest deployment, or its default)"
)]
pub struct LimitArguments {
    /// The gas that one input may use; an instruction costs about 1
    #[arg(long, value_name = "N")]
    gas_per_input: Option<u64>,
    /// The linear memory of one workload
    #[arg(long, value_name = "N")]
    memory_bytes: Option<u64>,
    /// The call stack of one input, in stack slots
    #[arg(long, value_name = "N")]
    stack_size: Option<u32>,
    /// The total size of one input's outputs
    #[arg(long, value_name = "N")]
    output_bytes_per_input: Option<u32>,
    /// The number of one input's outputs
    #[arg(long, value_name = "N")]
    output_count_per_input: Option<u32>,
}

impl LimitArguments {
    pub fn to_overrides(&self) -> LimitOverrides {
        LimitOverrides {
            gas_per_input: self.gas_per_input,
            memory_bytes: self.memory_bytes,
            stack_size: self.stack_size,
            output_bytes_per_input: self.output_bytes_per_input,
            output_count_per_input: self.output_count_per_input,
        }
    }
}

pub fn read_module(path: &Path) -> anyhow::Result<Vec<u8>> {
    read_bounded_file(path).with_context(|| format!("cannot read {}", path.display()))
}

fn read_bounded_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    let file = File::open(path)?;
    let mut source = Vec::new();
    Error::check_size("the module", file.metadata()?.len() as usize, MAX_MODULE_BYTES)?;
    // A pipe has no size.
    file.take(MAX_MODULE_BYTES as u64 + 1).read_to_end(&mut source)?;
    Ok(source)
}
