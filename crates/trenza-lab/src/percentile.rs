//! Nearest-rank percentiles.

/// The percentile of `values`, which it reorders; `None` if there are none.
pub fn select_percentile<T: Copy + Into<f64>>(values: &mut [T], percent: f64) -> Option<f64> {
    // The margin keeps a product such as 99.9% of 1,000 from rounding up to the next rank.
    let rank = (percent / 100.0 * values.len() as f64 - 1e-6).ceil() as usize;
    let compare = |left: &T, right: &T| f64::total_cmp(&(*left).into(), &(*right).into());
    (!values.is_empty()).then(|| {
        (*values
            .select_nth_unstable_by(rank.saturating_sub(1), compare)
            .1)
            .into()
    })
}

/// The percentile of `values`; NaN if there are none.
pub fn compute_percentile(values: &[f64], percent: f64) -> f64 {
    select_percentile(&mut values.to_vec(), percent).unwrap_or(f64::NAN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentile_uses_the_nearest_rank() {
        let values: Vec<f64> = (1..=5000).rev().map(f64::from).collect();
        assert_eq!(compute_percentile(&values, 99.9), 4995.0);
        assert_eq!(compute_percentile(&[3.0, f64::INFINITY, 1.0], 50.0), 3.0);
        assert_eq!(
            compute_percentile(&[3.0, f64::INFINITY, 1.0], 100.0),
            f64::INFINITY
        );
    }
}
