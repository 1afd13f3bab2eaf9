mod broken_paths;
mod lifecycle;
mod validation;
