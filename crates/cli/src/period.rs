//! A period of one workload's history on the command line.

use tailfold_audit::{Period, StatePoint};
use tailfold_protocol::{Error, InputOffset};

use crate::{output::print_note, time::TimezoneArguments};

#[derive(clap::Args)]
pub struct PeriodArguments {
    /// Only the input at this offset
    #[arg(long, value_name = "N", conflicts_with_all = ["from", "to"])]
    offset: Option<u64>,
    /// Start with the input at this offset, after the state at this time, or at the start of this date
    #[arg(long, value_name = "OFFSET|TIME", default_value = "earliest")]
    from: String,
    /// End before the input at this offset, or with the state at this time, which includes the timers due by then
    #[arg(long, value_name = "OFFSET|TIME", default_value = "latest")]
    to: String,
    #[command(flatten)]
    timezone: TimezoneArguments,
}

impl PeriodArguments {
    /// Prints the instant to which each time resolves.
    pub fn parse_period(&self) -> Result<Period, Error> {
        if let Some(offset) = self.offset {
            return Ok(Period::from_input(InputOffset(offset)));
        }
        let from = StatePoint::parse(&self.from, |time| self.timezone.parse_period_start(time))?;
        let to = StatePoint::parse(&self.to, |time| self.timezone.parse_time(time))?;
        for (point, relation) in [(from, "starts after"), (to, "ends at")] {
            if let Some(time) = point.get_time() {
                print_note(&format!("the period {relation} {time}"));
            }
        }
        Ok(Period { from, to })
    }
}
