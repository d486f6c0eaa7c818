# The documentation site: `./x docs` builds it in target/site. Paths are the repository's own, so a
# link that works in a clone works on the site: see packaging/site_pages.py.
site_name: Driftsum
site_description: Multi-host all-reduce that keeps its speed when links or ranks fall behind
site_dir: target/site
use_directory_urls: false
hooks: [packaging/site_pages.py]

strict: true
validation:
  absolute_links: warn
  unrecognized_links: warn
  anchors: warn
not_in_nav: |
  *
  !/docs/**/*.md

theme:
  name: material
  font: false
  features: [content.code.copy, navigation.footer, navigation.sections, search.highlight]
  palette:
    - media: "(prefers-color-scheme: light)"
      primary: blue grey
    - media: "(prefers-color-scheme: dark)"
      primary: blue grey
      scheme: slate
extra_css: [packaging/site.css]

markdown_extensions:
  - pymdownx.highlight
  - pymdownx.superfences
  - toc:
      permalink: true
      # The same anchors as GitHub's.
      slugify: !!python/object/apply:pymdownx.slugs.slugify { kwds: { case: lower } }

plugins:
  - search
  - mkdocstrings:
      handlers:
        python:
          paths: [python]
          options:
            filters: ["!^_"]
            heading_level: 3
            members_order: source
            separate_signature: true
            show_root_heading: true
            show_root_full_path: false
            show_signature_annotations: true
            show_source: false

nav:
  - Overview: README.md
  - Performance: docs/performance.md
  - Known issues: docs/known-issues.md
  - Tutorials:
      - Fine-tune through faults: docs/start/tutorial-finetune.md
      - Find a slow cable: docs/start/tutorial-slow-cable.md
      - Port a training script: docs/start/tutorial-porting.md
  - Using it:
      - The API: docs/reference/api.md
      - PyTorch: docs/guide/pytorch.md
      - Checkpoints: docs/guide/checkpoints.md
      - Replica: docs/guide/replica.md
      - Followers: docs/guide/followers.md
      - The contract: docs/guide/contract.md
      - Training frameworks: docs/guide/frameworks.md
      - C: docs/guide/c.md
      - Launchers: docs/operate/launchers.md
      - Pre-emption and resizing: docs/operate/resizing.md
  - Running it:
      - Your network: docs/operate/networks.md
      - Operating a job: docs/operate/operating.md
      - Why a step was slow: docs/operate/timeline.md
      - Security: docs/operate/security.md
      - Compression: docs/operate/compression.md
      - Several sites: docs/operate/sites.md
      - RDMA: docs/operate/rdma.md
      - The plugin for NCCL: docs/operate/nccl.md
  - Reference:
      - API reference: docs/reference/reference.md
      - Settings: docs/reference/settings.md
      - Errors: docs/reference/errors.md
      - The wire protocol: crates/agent/WIRE.md
      - Compatibility: docs/reference/compatibility.md
      - Glossary: docs/reference/glossary.md
  - How it works:
      - Architecture: docs/internals/architecture.md
      - A guided tour: docs/internals/tour.md
      - Safety: docs/internals/safety.md
      - Why it is safe: crates/protocol/SAFETY.md
      - Congestion control: crates/protocol/CONGESTION.md
      - The agent: docs/internals/agent.md
      - Related work: journal/design/related-work.md
      - The design journal: journal/README.md
  - How it is checked:
      - Every promise: docs/reference/promises.md
      - The lab: docs/internals/lab.md
      - Scenarios: scenarios/README.md
      - The simulator: testing/sim/README.md
      - An independent check: testing/checks/README.md
  - The project:
      - Contributing: CONTRIBUTING.md
      - Reporting a vulnerability: SECURITY.md
      - Changelog: CHANGELOG.md
