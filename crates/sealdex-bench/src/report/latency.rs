//! A latency histogram that serializes with its percentiles and merges across machines.

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use hdrhistogram::Histogram;
use hdrhistogram::serialization::{Deserializer, Serializer, V2DeflateSerializer};
use serde::{Deserialize, Serialize};

/// Percentiles are exact to 1%.
const SIGNIFICANT_DIGITS: u8 = 2;

/// The latencies of one kind of request, failed ones included.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "SerializedLatencies", try_from = "SerializedLatencies")]
pub(crate) struct Latencies {
    microseconds: Histogram<u64>,
    pub error_count: u64,
}

#[derive(Serialize, Deserialize)]
struct SerializedLatencies {
    count: u64,
    errors: u64,
    p50_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
    /// Microseconds in HdrHistogram's compressed V2 format, in Base64.
    histogram: String,
}

impl Latencies {
    pub fn record_latency(&mut self, latency: Duration) {
        self.microseconds += latency.as_micros() as u64;
    }

    pub fn merge_from(&mut self, other: &Self) {
        self.microseconds += &other.microseconds;
        self.error_count += other.error_count;
    }

    pub fn count_successes(&self) -> u64 {
        self.microseconds.len() - self.error_count
    }

    /// Returns p50, p99, p99.9 and the maximum, in milliseconds.
    pub fn compute_percentiles(&self) -> [f64; 4] {
        [0.5, 0.99, 0.999, 1.0]
            .map(|quantile| self.microseconds.value_at_quantile(quantile) as f64 / 1000.0)
    }
}

impl Default for Latencies {
    fn default() -> Self {
        let microseconds = Histogram::new(SIGNIFICANT_DIGITS).expect("the precision is valid");
        Self { microseconds, error_count: 0 }
    }
}

impl From<Latencies> for SerializedLatencies {
    fn from(latencies: Latencies) -> Self {
        let mut encoded = Vec::new();
        V2DeflateSerializer::new()
            .serialize(&latencies.microseconds, &mut encoded)
            .expect("writing to a vector succeeds");
        let [p50_ms, p99_ms, p999_ms, max_ms] = latencies.compute_percentiles();
        let (count, errors) = (latencies.microseconds.len(), latencies.error_count);
        Self {
            count,
            errors,
            p50_ms,
            p99_ms,
            p999_ms,
            max_ms,
            histogram: BASE64_STANDARD.encode(encoded),
        }
    }
}

impl TryFrom<SerializedLatencies> for Latencies {
    type Error = Box<dyn std::error::Error>;

    fn try_from(serialized: SerializedLatencies) -> Result<Self, Self::Error> {
        let encoded = BASE64_STANDARD.decode(serialized.histogram)?;
        let mut microseconds: Histogram<u64> =
            Deserializer::new().deserialize(&mut &encoded[..])?;
        microseconds.auto(true);
        Ok(Self { microseconds, error_count: serialized.errors })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_computed_over_the_union_of_deserialized_histograms() {
        let [mut fast, slow] = [(1, 980), (500, 20)].map(|(milliseconds, count)| {
            let mut latencies = Latencies { error_count: 3, ..Latencies::default() };
            (0..count).for_each(|_| latencies.record_latency(Duration::from_millis(milliseconds)));
            serde_json::from_value::<Latencies>(serde_json::to_value(latencies).unwrap()).unwrap()
        });
        fast.merge_from(&slow);
        let [p50, p99, ..] = fast.compute_percentiles();
        assert!((1.0..1.01).contains(&p50) && (500.0..505.0).contains(&p99), "{p50} {p99}");
        assert_eq!(fast.count_successes(), 994);
    }
}
