# From the repository's root: docker build --file deploy/Dockerfile --tag fedrouter .
FROM python:3.11-slim AS build
WORKDIR /source
COPY pyproject.toml requirements.lock README.md LICENSE ./
COPY src ./src
RUN python -m venv /opt/fedrouter \
    && /opt/fedrouter/bin/pip install --no-cache-dir --constraint requirements.lock .

FROM python:3.11-slim
COPY --from=build /opt/fedrouter /opt/fedrouter
# A new named volume takes the owner of the directory that it is mounted on.
RUN useradd --system --uid 10001 --create-home fedrouter \
    && install --directory --owner fedrouter --mode 0700 /data /credentials /floor /cache
ENV PATH=/opt/fedrouter/bin:$PATH NUMBA_CACHE_DIR=/cache XDG_CACHE_HOME=/cache
USER fedrouter
ENTRYPOINT ["fedrouter"]
