# Sourced from the repository root. Activates a virtual environment that has the client and the
# test tools, and sets SEALDEX_BIN to the absolute path of the binary, building it if unset.
target_directory=${CARGO_TARGET_DIR:-target}
if [ -z "${SEALDEX_BIN:-}" ]; then
    cargo build --quiet --package sealdex
    SEALDEX_BIN=$target_directory/debug/sealdex
fi
SEALDEX_BIN=$(realpath "$SEALDEX_BIN")
export SEALDEX_BIN PYTHONDONTWRITEBYTECODE=1
[ -x "$target_directory/python/bin/pip" ] || python3 -m venv "$target_directory/python"
source "$target_directory/python/bin/activate"
pip install --quiet --disable-pip-version-check --editable 'clients/python[test]'
SEALDEX_NODE_DIRECTORY=$(realpath "$target_directory")/node
export SEALDEX_NODE_DIRECTORY
npm install --silent --prefix "$SEALDEX_NODE_DIRECTORY" oidc-provider@8
