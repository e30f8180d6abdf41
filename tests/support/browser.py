"""A page in Chromium."""

import contextlib
import shutil

import pytest
from playwright.sync_api import sync_playwright


@contextlib.contextmanager
def open_browser_page(url, **settings):
    """No page may run a script, log an error or load anything from elsewhere."""
    if shutil.which("chromium") is None:
        pytest.skip("needs chromium on PATH")
    urls, problems = [], []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(**settings)
        page.on("request", lambda request: urls.append(request.url))
        page.on("console", lambda message: problems.append(message.text))
        page.on("dialog", lambda dialog: problems.append(dialog.message))
        page.goto(url)
        yield page
        browser.close()
    assert problems == [] and all(entry.startswith(url) for entry in urls)
