"""Other ways to keep jobs alive, to compare Tidepool with on the same trace, links and costs."""
