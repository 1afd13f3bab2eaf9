//! Line charts as SVG.

use std::path::Path;

use anyhow::Result;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

/// The Okabe-Ito palette, which stays distinct with color vision deficiency.
const COLORS: [RGBColor; 5] = [
    RGBColor(0, 114, 178),
    RGBColor(86, 180, 233),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
];

/// A label and its points.
pub type Series = (String, Vec<(f64, f64)>);

/// Draws one line for each series. Each axis has a range, a label and a format for its ticks.
pub fn draw_chart<X, Y>(
    path: &Path,
    title: &str,
    x_axis: (X, &str, fn(&f64) -> String),
    y_axis: (Y, &str, fn(&f64) -> String),
    series: Vec<Series>,
) -> Result<()>
where
    X: AsRangedCoord<Value = f64>,
    X::CoordDescType: ValueFormatter<f64>,
    Y: AsRangedCoord<Value = f64>,
    Y::CoordDescType: ValueFormatter<f64>,
{
    let area = SVGBackend::new(path, (880, 440)).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&area)
        .caption(title, ("sans-serif", 22))
        .margin(14)
        .x_label_area_size(44)
        .y_label_area_size(64)
        .build_cartesian_2d(x_axis.0, y_axis.0)?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .bold_line_style(BLACK.mix(0.12))
        .x_desc(x_axis.1)
        .y_desc(y_axis.1)
        .x_label_formatter(&x_axis.2)
        .y_label_formatter(&y_axis.2)
        .label_style(("sans-serif", 16))
        .draw()?;
    let first_points = series
        .first()
        .map(|series| series.1.clone())
        .unwrap_or_default();
    for ((label, points), color) in series.into_iter().zip(COLORS) {
        let style = color.stroke_width(2);
        let draw_legend = move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style);
        chart
            .draw_series(LineSeries::new(points, style))?
            .label(label)
            .legend(draw_legend);
    }
    // The first series is the main one, and would otherwise be hidden by the other lines.
    chart.draw_series(LineSeries::new(first_points, COLORS[0].stroke_width(3)))?;
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::UpperRight)
        .background_style(WHITE.mix(0.85))
        .label_font(("sans-serif", 16))
        .draw()?;
    Ok(area.present()?)
}
